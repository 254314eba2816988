#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/inventory.h"
#include "tariff/host/ranker.h"
#include "tariff/net/local_users.h"
#include "tariff/node/seed.h"
#include "tariff/v1/ranker.pb.h"

namespace tariff {

inline constexpr Duration kLongestDescribe = std::chrono::seconds(2);

// A scorer that `later` calls listwise, and that `first` may have had as pointwise. Empty if there is none.
std::string NewlyListwise(const v1::DescribeResponse& first, const v1::DescribeResponse& later);

// The host's side of a ranking whose scores come from another process: it keeps the scores, and picks from
// them.
class RemoteRanking final : public Ranking {
 public:
  RemoteRanking(const v1::RankRequest& request, const Catalog& catalog, const v1::DescribeResponse& ranker,
                uint64_t payload_key, ScorerSet listwise = 0);

  void Open(const Depth& depth, int stage) override;
  std::vector<uint64_t> Kept(const Depth& depth, int stage) override;
  absl::Status Resume(const Depth& depth, int stage, std::span<const uint64_t> kept) override;
  // Fails: RemoteLanes use the two calls below instead.
  absl::Status Score(int stage, int begin, int end) override;
  Ranked Conclude(const Depth& depth) override;
  bool Listwise(int scorer) const noexcept override;
  bool WasWarm(int scorer) const noexcept override { return Has(warm_, scorer); }

  // Fills in the request for items [begin, end) of the open stage.
  void Ask(int stage, int begin, int end, v1::ScoreRequest& call);
  // Whether the stage has been asked for in several calls.
  bool InPieces(int stage) const { return stages_[stage].asked > 1; }
  // Whether scores from this CheckedRanker's source may join those that it has. The first always may.
  bool Accepts(uint64_t source) { return source == (source_ ? *source_ : source_.emplace(source)); }
  const Catalog& catalog() const { return catalog_; }
  bool MayOmitPayload() const { return !payload_.empty() && payload_state_ != Payload::kForgotten; }
  // Checks that call's response and keeps it. Returns how many of the items are done: none if the ranker has
  // forgotten a payload that the call `omitted`.
  absl::StatusOr<int> Take(int stage, int begin, int end, bool omitted, v1::ScoreResponse&& response);

 private:
  // A response, and each of its items' slot in the stage. In a first stage those are only known to lie within
  // the call, which is why no call there spans the end of a depth.
  struct Part {
    v1::ScoreResponse response;
    int begin = 0;
    // Empty if they follow each other from `begin`.
    std::vector<int> slots;

    int slot(int index) const { return slots.empty() ? begin + index : slots[index]; }
    double score(int index) const {
      return response.double_scores().empty() ? response.scores(index) : response.double_scores(index);
    }
  };
  struct StageState {
    int scorer = 0;
    std::vector<uint64_t> input;  // best first; empty in a first stage without candidates
    std::vector<Part> parts;
    int asked = 0;
  };
  struct Item {
    double score = 0;
    int slot = 0;
    int index = 0;
    const Part* part = nullptr;

    const v1::ScoreResponse& response() const { return part->response; }
  };

  static std::vector<int> SlotsOf(const StageState& stage, int begin, int end,
                                  const v1::ScoreResponse& response);
  // Of those in the first `slots` slots, best first.
  static std::vector<Item> Highest(const StageState& stage, int slots, size_t count);
  // The same, but a repeated id counts once, at its best.
  static std::vector<Item> Best(const StageState& stage, int slots, size_t count);

  v1::RankRequest request_;  // without its payload and candidates
  std::optional<v1::Candidates> candidates_;
  absl::flat_hash_map<uint64_t, int> positions_;  // of the candidates, by id
  size_t answer_items_;
  std::string payload_;
  uint64_t payload_key_;
  // Once it has been forgotten, it goes with every call.
  enum class Payload { kUnsent, kKept, kForgotten } payload_state_ = Payload::kUnsent;
  const Catalog& catalog_;
  const google::protobuf::RepeatedField<float>* rank_weights_;
  ScorerSet listwise_;
  ScorerSet warm_ = 0;
  std::optional<uint64_t> source_;
  std::vector<StageState> stages_;
};

class RemoteRanker final : public Ranker {
 public:
  // Asks the ranker at `address` what it has, and waits for as long as nothing answers there. Its bare names
  // are of `product`.
  static absl::StatusOr<RemoteRanker> Describe(const std::string& address,
                                               std::string_view product = kDefaultProduct,
                                               const LocalUsers& trusted = {});

  explicit RemoteRanker(v1::DescribeResponse description, std::string_view product = kDefaultProduct);

  const v1::DescribeResponse& description() const { return description_; }
  std::vector<std::string> Scorers() const override;
  bool Resumes() const noexcept override { return !description_.whole_requests(); }
  int BatchItemsOf(const Catalog& catalog, int scorer) const noexcept override;
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override;

 private:
  v1::DescribeResponse description_;
  std::string product_;
  std::optional<Inventory> listwise_;
  // A ranker may serve several hosts, and outlive them.
  uint64_t next_key_ = SeedOrRandom(0);
};

}  // namespace tariff
