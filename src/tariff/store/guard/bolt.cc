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
  // 1 for a bucket.
  uint32_t flags;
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

// etcd parses a revision as it starts, and later looks it up as it would write it.
bool IsRevision(std::string_view bytes) {
  return bytes.size() == kRevisionSize && bytes[sizeof(int64_t)] == '_' && MainOf(bytes) >= 0 &&
         MainOf(bytes.substr(sizeof(int64_t) + 1)) >= 0;
}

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

  Tree(std::string_view file, const Meta& meta)
      : file_(file), page_size_(meta.page_size), pages_(std::min(meta.pages, file.size() / page_size_)) {}

  bool WalkRoot(uint64_t id, const Visit& visit) {
    Cursor cursor{.visit = visit};
    return Walk(id, cursor, 0);
  }

  bool WalkBucket(std::string_view bucket, const Visit& visit) {
    if (bucket.size() < sizeof(BucketHead)) return false;
    if (const uint64_t root = At<BucketHead>(bucket).root; root != 0) return WalkRoot(root, visit);
    const std::string_view page = bucket.substr(sizeof(BucketHead));
    Cursor cursor{.visit = visit};
    return At<PageHead>(page).kind == kLeaf && WalkPage(page, cursor, 0);
  }

 private:
  // etcd finds a key by bisection, so one that is out of order is lost to it, or hides others.
  struct Cursor {
    const Visit& visit;
    // The next key is above the one, and not below the other, which a branch has stated.
    std::string_view last{};
    std::string_view least{};
  };

  bool Walk(uint64_t id, Cursor& cursor, int depth) {
    if (id >= file_.size() / page_size_ || depth > kDeepest || !seen_.insert(id).second) return false;
    const auto head = At<PageHead>(file_, id * page_size_);
    const std::string_view page = file_.substr(id * page_size_, (size_t{1} + head.overflow) * page_size_);
    return WalkPage(page, cursor, depth) && head.id == id && head.count > 0 && Occupy(id, head.overflow);
  }

  bool Occupy(uint64_t first, uint32_t more) {
    if (first + more >= pages_) return false;
    bool vacant = true;
    for (uint64_t id = first; id <= first + more; ++id) vacant &= occupied_.insert(id).second;
    return vacant;
  }

  // The keys and values follow the elements without a gap, so a wrong count or size shows.
  bool WalkPage(std::string_view page, Cursor& cursor, int depth) {
    const auto head = At<PageHead>(page);
    if (head.kind != kBranch && head.kind != kLeaf) return false;
    size_t next = sizeof head + head.count * sizeof(LeafElement);
    bool sound = true;
    for (size_t at = sizeof head, end = std::min(next, page.size()); at < end; at += sizeof(LeafElement)) {
      const auto branch = At<BranchElement>(page, at);
      const auto element =
          head.kind == kLeaf ? At<LeafElement>(page, at) : LeafElement{0, branch.offset, branch.key_size, 0};
      const size_t start = at + element.offset;
      sound &= start == next;
      next = start + element.key_size + element.value_size;
      if (next > page.size()) {
        sound = false;
        continue;
      }
      const std::string_view key = page.substr(start, element.key_size);
      sound &= cursor.last < key && std::exchange(cursor.least, key) <= key;
      if (head.kind == kBranch) {
        sound &= Walk(branch.child, cursor, depth + 1);
      } else {
        cursor.last = key;
        sound &=
            cursor.visit(key, page.substr(start + key.size(), element.value_size), (element.flags & 1) != 0);
      }
    }
    return sound;
  }

  std::string_view file_;
  size_t page_size_;
  size_t pages_;
  std::set<uint64_t> seen_;
  std::set<uint64_t> occupied_;
};

}  // namespace

Keyspace ReadKeyspace(std::string_view file) {
  Keyspace keys;
  const auto on_record = [&](std::string_view revision, std::string_view bytes, bool is_bucket) {
    keys.used = true;
    const bool deletion = revision.size() == kRevisionSize + 1 && revision.back() == 't';
    if (deletion) revision.remove_suffix(1);
    wire::etcd::KeyValue record;
    if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
    // A damaged tag makes a field unknown, or repeats one.
    record.DiscardUnknownFields();
    const bool sound = !is_bucket && record.ByteSizeLong() == bytes.size() && IsRevision(revision) &&
                       (deletion || MainOf(revision) == record.revision());
    if (deletion) {
      keys.values.erase(record.key());
    } else {
      keys.values[record.key()] = std::move(*record.mutable_value());
    }
    return sound;
  };
  const auto on_setting = [&](std::string_view name, std::string_view value, bool is_bucket) {
    keys.used |= name == "scheduledCompactRev" && MainOf(value) > 1;
    if (name == "clusterVersion") keys.release = value;
    return !is_bucket;
  };
  const auto on_member = [&](std::string_view /*id*/, std::string_view member, bool is_bucket) {
    keys.members.emplace_back(member);
    return !is_bucket;
  };
  const std::optional<Meta> meta = NewestMeta(file);
  if (!meta) return {.values = {}, .whole = false};
  Tree tree(file, *meta);
  bool has_records = false;
  const auto on_bucket = [&](std::string_view name, std::string_view bucket, bool is_bucket) {
    has_records |= name == "key";
    if (name == "members") return tree.WalkBucket(bucket, on_member) && is_bucket;
    // The other buckets are etcd's own. It copies them to every member, and dies or hangs on a bad one.
    return tree.WalkBucket(bucket, name == "key" ? Tree::Visit(on_record) : on_setting) && is_bucket;
  };
  keys.whole = tree.WalkRoot(meta->buckets.root, on_bucket) && has_records;
  return keys;
}

}  // namespace tariff::store
