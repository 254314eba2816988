// What a shelf keeps, over random sequences of new versions, stalls and requests.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <map>

#include "tariff/economy/random.h"
#include "tariff/models/shelf.h"

namespace tariff::models {
namespace {

// A version takes one feature of any width. All of a server's versions stay loaded.
struct Release {
  enum Kind { kSound, kOnlyNans, kBroken };

  std::string feature;
  Kind kind = kSound;
};

struct World {
  std::vector<Release> releases;
  bool stalled = false;
  int stalls = 0;
};

struct FakeModel final : Model {
  FakeModel(const World& in, size_t its_number) : world(in), number(its_number) {}

  const Signature& signature() const override { return ports; }
  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& /*output*/,
                             Time /*due*/) override {
    if (!Remains()) return absl::UnavailableError("stalled");
    if (release.kind == Release::kBroken) return absl::InternalError("broken");
    const int64_t items = inputs.front().shape.front();
    const std::vector<float> scores(items, release.kind == Release::kSound ? 1 : NAN);
    return Tensor{
        Element::kFloat, {items}, {reinterpret_cast<const char*>(scores.data()), items * sizeof(float)}};
  }
  bool Outdated() override { return !Remains(); }
  bool Remains() override { return !world.stalled && stalls == world.stalls; }
  std::unique_ptr<Model> Reopen() override { return std::make_unique<FakeModel>(world, number); }
  std::string Version() override { return std::to_string(number); }

  const World& world;
  size_t number;
  int stalls = world.stalls;
  Release release = world.releases[number];
  Signature ports{{{release.feature, Element::kFloat, {-1, -1}, {"n" + std::to_string(number), "width"}}},
                  {{"y", Element::kFloat, {-1}}}};
};

struct FakeSource final : ModelSource {
  explicit FakeSource(const World& in) : world(in) {}

  absl::StatusOr<std::string> Stamp() override { return std::to_string(world.releases.size()); }
  absl::StatusOr<std::unique_ptr<Model>> Load() override {
    return std::make_unique<FakeModel>(world, world.releases.size() - 1);
  }

  const World& world;
};

class KeptVersions : public testing::TestWithParam<int> {
 protected:
  ~KeptVersions() override { std::filesystem::remove_all(folder_); }

  int Draw(int count) { return static_cast<int>(random_.Uniform() * count); }

  void Add(const Release& release) {
    if (release.kind == Release::kSound) last_sound_[release.feature] = world_.releases.size();
    world_.releases.push_back(release);
    // A sound file under a new name is an operator's way to end the earlier ones.
    file_ = release.kind == Release::kSound ? 0 : Draw(3);
    std::ofstream(folder_ / kManifestName)
        << "[scorers.only]\ndims = { output = ['items'], " << release.feature << " = ['items', 'width'] }\n"
        << (on_server_ ? "server = '127.0.0.1:1'" : "file = '" + std::to_string(file_) + ".onnx'");
  }

  // The version that a request with this feature gets.
  std::optional<size_t> Ask(const std::string& feature) const {
    const auto stock = shelf_.stock();
    for (const auto& [name, versions] : stock->scorers) {
      for (const Shelf::VersionPtr& version : versions) {
        const auto& model = static_cast<FakeModel&>(version->mapping.model());
        EXPECT_EQ(model.release.kind, Release::kSound);
        if (model.release.feature != feature) continue;
        version->used_at = now_;
        return model.number;
      }
    }
    return std::nullopt;
  }

  void Look(int times) {
    while (times-- > 0) {
      shelf_.Refresh();
      now_ += Shelf::kLookPeriod;
      Ask("steady");
    }
  }

  const bool on_server_ = GetParam() % 2 == 0;
  Random random_{static_cast<uint64_t>(GetParam())};
  World world_;
  std::map<std::string, size_t> last_sound_;
  int file_ = 0;
  Time now_ = Now();
  std::string pattern_ = testing::TempDir() + "kept-XXXXXX";
  std::filesystem::path folder_ = mkdtemp(pattern_.data());
  Shelf shelf_{folder_, [this](const ScorerSpec&) { return std::make_unique<FakeSource>(world_); }};
};

TEST_P(KeptVersions, NoSequenceDropsOneThatIsInUseOrServesAWorseOne) {
  Add({"steady"});
  ASSERT_TRUE(shelf_.Start().ok());
  std::string newest = "steady";
  for (int step = 0; step < 20; ++step) {
    SCOPED_TRACE(step);
    world_.stalled = on_server_ && Draw(2) == 0;
    world_.stalls += world_.stalled ? 1 : 0;
    if (Draw(4) > 0) {
      Add({Draw(6) == 0 ? "steady" : std::to_string(Draw(6)), static_cast<Release::Kind>(Draw(4) % 3)});
      if (world_.releases.back().kind == Release::kSound) newest = world_.releases.back().feature;
    }
    Look(Draw(3));
    world_.stalled = false;
    Look(on_server_ ? 11 : 4);
    ASSERT_EQ(Ask("steady"), last_sound_["steady"]);
    if (Draw(2) == 0) {
      ASSERT_EQ(Ask(newest), last_sound_[newest]);
    }
    ASSERT_LE(shelf_.stock()->scorers.at("only").size(), std::min(Shelf::kMostVersions, last_sound_.size()));
  }
  now_ += std::chrono::hours(2);
  ASSERT_EQ(Ask(newest), last_sound_[newest]);
  shelf_.Refresh();
  EXPECT_EQ(shelf_.stock()->scorers.at("only").size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeptVersions, testing::Range(0, 12));

}  // namespace
}  // namespace tariff::models
