#include "tariff/store/guard/bolt.h"

#include <endian.h>

#include <cstring>
#include <functional>
#include <optional>
#include <set>

#include "tariff/wire/etcd.pb.h"

namespace tariff::store {
namespace {

// bbolt's structures, in the machine's byte order.
struct PageHead {
  uint64_t id;
  uint16_t kind;
  uint16_t count;
  uint32_t overflow;
};
struct BranchElement {
  // From the element to its key.
  uint32_t offset;
  uint32_t key_size;
  uint64_t child;
};
struct LeafElement {
  uint32_t is_bucket;
  uint32_t offset;
  uint32_t key_size;
  uint32_t value_size;
};
struct BucketHead {
  // 0 if its one page follows.
  uint64_t root;
  uint64_t sequence;
};
struct Meta {
  uint32_t magic;
  uint32_t format;
  uint32_t page_size;
  uint32_t flags;
  BucketHead buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
  uint64_t checksum;
};

constexpr uint16_t kBranch = 1;
constexpr uint16_t kLeaf = 2;
constexpr uint32_t kMagic = 0xED0CDAED;
constexpr size_t kLeastPage = 4096;
constexpr size_t kLargestPage = 65536;
constexpr int kDeepest = 32;
// etcd's records are filed under a revision: two big-endian words with a '_' between. A 't' marks a deletion.
constexpr size_t kRevisionSize = 17;

// Zeros past the end.
template <class T>
T At(std::string_view bytes, size_t offset = 0) {
  T value{};
  if (offset + sizeof value <= bytes.size()) std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

int64_t MainOf(std::string_view revision) { return static_cast<int64_t>(be64toh(At<uint64_t>(revision))); }

// The first two pages are written in turn, and the later of those that are intact counts.
std::optional<Meta> NewestMeta(std::string_view file) {
  std::optional<Meta> newest;
  for (size_t page = 0; page <= kLargestPage; page = std::max(2 * page, kLeastPage)) {
    const Meta meta = At<Meta>(file, page + sizeof(PageHead));
    if (meta.magic != kMagic || meta.page_size < kLeastPage || (page != 0 && page != meta.page_size))
      continue;
    uint64_t fnv1a = 0xCBF29CE484222325;
    for (const char byte : file.substr(page + sizeof(PageHead), offsetof(Meta, checksum)))
      fnv1a = (fnv1a ^ static_cast<uint8_t>(byte)) * 0x100000001B3;
    if (fnv1a == meta.checksum && (!newest || meta.transaction > newest->transaction)) newest = meta;
  }
  return newest;
}

// Each walk visits all that it can reach, in order, and says whether the pages were sound.
class Tree {
 public:
  using Visit = std::function<bool(std::string_view key, std::string_view value, bool is_bucket)>;

  Tree(std::string_view file, size_t page_size) : file_(file), page_size_(page_size) {}

  bool WalkBucket(std::string_view bucket, const Visit& visit) {
    if (bucket.size() < sizeof(BucketHead)) return false;
    const uint64_t root = At<BucketHead>(bucket).root;
    return root == 0 ? WalkPage(bucket.substr(sizeof(BucketHead)), visit, 0) : Walk(root, visit, 0);
  }

  bool Walk(uint64_t id, const Visit& visit, int depth) {
    if (id >= file_.size() / page_size_ || depth > kDeepest || !seen_.insert(id).second) return false;
    const auto head = At<PageHead>(file_, id * page_size_);
    const size_t size = (size_t{1} + head.overflow) * page_size_;
    const std::string_view page = file_.substr(id * page_size_, size);
    return WalkPage(page, visit, depth) && head.id == id && head.count > 0 && page.size() == size;
  }

 private:
  // The keys and values follow the elements without a gap, so a wrong count or size shows.
  bool WalkPage(std::string_view page, const Visit& visit, int depth) {
    const auto head = At<PageHead>(page);
    if (head.kind != kBranch && head.kind != kLeaf) return false;
    size_t next = sizeof head + head.count * sizeof(LeafElement);
    bool sound = true;
    for (size_t at = sizeof head, end = std::min(next, page.size()); at < end; at += sizeof(LeafElement)) {
      const auto branch = At<BranchElement>(page, at);
      const auto element =
          head.kind == kLeaf ? At<LeafElement>(page, at) : LeafElement{0, branch.offset, branch.key_size, 0};
      const size_t key = at + element.offset;
      sound &= key == next;
      next = key + element.key_size + element.value_size;
      if (next > page.size()) {
        sound = false;
      } else if (head.kind == kBranch) {
        sound &= Walk(branch.child, visit, depth + 1);
      } else {
        sound &= visit(page.substr(key, element.key_size),
                       page.substr(key + element.key_size, element.value_size), element.is_bucket != 0);
      }
    }
    return sound;
  }

  std::string_view file_;
  size_t page_size_;
  std::set<uint64_t> seen_;
};

}  // namespace

Keyspace ReadKeyspace(std::string_view file) {
  Keyspace keys;
  std::string_view last;
  const auto on_record = [&](std::string_view revision, std::string_view bytes, bool is_bucket) {
    keys.used = true;
    const bool deletion = revision.size() == kRevisionSize + 1 && revision.back() == 't';
    wire::etcd::KeyValue record;
    if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
    // A damaged tag makes a field unknown, or repeats one.
    record.DiscardUnknownFields();
    const bool sound =
        std::exchange(last, revision) < revision && !is_bucket && record.ByteSizeLong() == bytes.size() &&
        (deletion || (revision.size() == kRevisionSize && MainOf(revision) == record.revision()));
    if (deletion) {
      keys.values.erase(record.key());
    } else {
      keys.values[record.key()] = std::move(*record.mutable_value());
    }
    return sound;
  };
  const auto on_setting = [&](std::string_view name, std::string_view value, bool /*is_bucket*/) {
    keys.used |= name == "scheduledCompactRev" && MainOf(value) > 1;
    return true;
  };
  const std::optional<Meta> meta = NewestMeta(file);
  if (!meta) return {.values = {}, .whole = false};
  Tree tree(file, meta->page_size);
  bool has_records = false;
  const auto on_bucket = [&](std::string_view name, std::string_view bucket, bool is_bucket) {
    has_records |= name == "key";
    if (name == "meta") return tree.WalkBucket(bucket, on_setting);
    return is_bucket && (name != "key" || tree.WalkBucket(bucket, on_record));
  };
  keys.whole = tree.Walk(meta->buckets.root, on_bucket, 0) && has_records;
  return keys;
}

}  // namespace tariff::store
