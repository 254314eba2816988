#pragma once

#include <cstddef>
#include <utility>

namespace tariff {

// A shared pointer whose count lies in its object, as `int owners_`, and is not atomic. So all of one
// object's owners keep to one thread, or to one lock.
template <class T>
class Counted {
 public:
  Counted() = default;
  Counted(std::nullptr_t) {}  // NOLINT(google-explicit-constructor): as for any pointer
  // `object` came from `new`, and may have other owners.
  explicit Counted(T* object) : object_(object) {
    if (object_ != nullptr) ++object_->owners_;
  }
  Counted(const Counted& other) : Counted(other.object_) {}
  Counted(Counted&& other) noexcept : object_(std::exchange(other.object_, nullptr)) {}
  Counted& operator=(Counted other) noexcept {
    std::swap(object_, other.object_);
    return *this;
  }
  ~Counted() {
    if (object_ != nullptr && --object_->owners_ == 0) delete object_;
  }

  T* get() const { return object_; }
  T* operator->() const { return object_; }
  T& operator*() const { return *object_; }
  explicit operator bool() const { return object_ != nullptr; }
  bool operator==(const Counted&) const = default;
  // Whether the object has no other owner. It is not null.
  bool last() const { return object_->owners_ == 1; }

 private:
  T* object_ = nullptr;
};

}  // namespace tariff
