#pragma once

#include <memory>

namespace tariff {

// A protocol buffer that most requests lack, and that costs them only a null pointer. It reads as an empty
// message until it is edited.
template <class Message>
class Rare {
 public:
  Rare() = default;
  Rare(const Rare& other) { *this = other; }
  Rare(Rare&&) noexcept = default;
  Rare& operator=(const Rare& other) {
    if (this != &other) other ? void(Edit() = *other) : reset();
    return *this;
  }
  Rare& operator=(Rare&&) noexcept = default;
  ~Rare() = default;

  explicit operator bool() const { return message_ != nullptr; }
  const Message& operator*() const { return message_ ? *message_ : Message::default_instance(); }
  const Message* operator->() const { return &**this; }
  Message& Edit() { return *(message_ ? message_ : message_ = std::make_unique<Message>()); }
  void reset() { message_.reset(); }

  bool operator==(const Rare& other) const {
    return (*this)->SerializeAsString() == other->SerializeAsString();
  }

 private:
  std::unique_ptr<Message> message_;
};

}  // namespace tariff
