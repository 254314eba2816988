// A vector search as a Tariff host. The payload is the query, and the corpus is made up from hashes. Early
// dimensions carry most of a vector, so a scorer that reads more of them is slower and closer to the truth.
#include <algorithm>
#include <cstdlib>
#include <map>
#include <numeric>
#include <span>

#include "absl/strings/str_split.h"
#include "tariff/economy/random.h"
#include "tariff/host/most_items.h"
#include "tariff/node/host/run_host.h"

namespace {

const std::map<std::string, int> kDimensions = {{"coarse", 512}, {"fine", 8192}, {"exact", 131'072}};
constexpr int kAnswerItems = 5;

double Similarity(uint64_t query, uint64_t item, int dimensions) {
  tariff::Random query_vector(query);
  tariff::Random item_vector(tariff::Random::Mix(item));
  double sum = 0;
  for (int dimension = 0; dimension < dimensions; ++dimension) {
    sum += (query_vector.Uniform() - 0.5) * (item_vector.Uniform() - 0.5) / (dimension + 2000);
  }
  return sum;
}

struct Hit {
  uint64_t item = 0;
  double score = 0;
};

std::vector<Hit> Best(std::span<const Hit> hits, size_t count) {
  std::vector<Hit> best(std::min(count, hits.size()));
  std::ranges::partial_sort_copy(hits, best, std::greater(), &Hit::score, &Hit::score);
  return best;
}

class Search final : public tariff::Ranking {
 public:
  Search(const std::string& query, const tariff::Catalog& catalog) : catalog_(catalog) {
    for (const unsigned char letter : query) query_ = tariff::Random::Mix(query_ + letter);
  }

  void Open(const tariff::Depth& depth, int stage) override { Start(depth, stage, Kept(depth, stage)); }

  // With these two, a request can leave its later stages to another host.
  std::vector<uint64_t> Kept(const tariff::Depth& depth, int stage) override {
    std::vector<uint64_t> items(tariff::MostItems(catalog_, depth, stage));
    std::iota(items.begin(), items.end(), 0);
    if (stage == 0) return items;
    const std::vector<Hit> best = Best(Scored(depth, stage - 1), items.size());
    items.erase(std::ranges::transform(best, items.begin(), &Hit::item).out, items.end());
    return items;
  }
  absl::Status Resume(const tariff::Depth& depth, int stage, std::span<const uint64_t> kept) override {
    if (std::ssize(kept) < depth.stages[stage].items) return absl::InternalError("too few items were kept");
    Start(depth, stage, kept);
    return absl::OkStatus();
  }

  // Several threads call this at once, each with its own items.
  absl::Status Score(int stage, int begin, int end) override {
    for (Hit& hit : std::span(hits_[stage]).subspan(begin, end - begin)) {
      hit.score = Similarity(query_, hit.item, dimensions_);
    }
    return absl::OkStatus();
  }

  tariff::Ranked Conclude(const tariff::Depth& depth) override {
    tariff::Ranked ranked;
    for (const Hit& hit : Best(Scored(depth, depth.stages.size() - 1), kAnswerItems)) {
      ranked.items.push_back(hit.item);
      ranked.score = ranked.score.value_or(0) + hit.score / kAnswerItems;
    }
    return ranked;
  }

 private:
  void Start(const tariff::Depth& depth, int stage, std::span<const uint64_t> items) {
    dimensions_ = kDimensions.at(catalog_.scorers()[depth.stages[stage].scorer].name);
    hits_[stage].clear();
    for (const uint64_t item : items) hits_[stage].push_back({item});
  }

  std::span<const Hit> Scored(const tariff::Depth& depth, size_t stage) const {
    return std::span(hits_[stage]).first(depth.stages[stage].items);
  }

  const tariff::Catalog& catalog_;
  uint64_t query_ = 0;
  int dimensions_ = 0;
  std::array<std::vector<Hit>, tariff::kMaxStages> hits_;
};

class SearchRanker final : public tariff::Ranker {
 public:
  std::vector<std::string> Scorers() const override {
    const char* held = std::getenv("SEARCH_SCORERS");
    return absl::StrSplit(held != nullptr ? held : "coarse,fine,exact", ',');
  }
  bool Resumes() const noexcept override { return true; }

  absl::StatusOr<std::unique_ptr<tariff::Ranking>> Begin(const tariff::v1::RankRequest& request,
                                                         const tariff::Catalog& catalog) override {
    if (request.payload().empty()) return absl::InvalidArgumentError("the payload must hold a query");
    return std::make_unique<Search>(request.payload(), catalog);
  }
};

}  // namespace

int main(int argc, char** argv) { return tariff::HostMain(argc, argv, std::make_shared<SearchRanker>()); }
