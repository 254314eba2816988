#pragma once

namespace tariff {

// Remembers the last lookup in some table. One request asks for the same product or link several times, and
// the requests of one read mostly ask for the same as each other.
template <class Key, class Value>
class LastFound {
 public:
  // `find` returns the key's entry, or null.
  Value* Get(Key key, auto find) const { return found_ != nullptr && key == key_ ? found_ : Miss(key, find); }
  // Call it whenever an entry may have moved or gone.
  void Forget() { found_ = nullptr; }

 private:
  [[gnu::noinline]] Value* Miss(Key key, auto find) const {
    key_ = key;
    return found_ = find(key);
  }

  mutable Key key_{};
  mutable Value* found_ = nullptr;
};

}  // namespace tariff
