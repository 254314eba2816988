#include "tariff/models/onnx/onnx_file.h"

#include <openssl/evp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "references.pb.h"
#include "tariff/disk/files.h"
#include "tariff/models/onnx/empty_guards.h"
#include "tariff/models/onnx/onnx_model.h"

namespace tariff::models {
namespace {

namespace fs = std::filesystem;

// A message of Protocol Buffers holds no more.
constexpr size_t kMostModelBytes = INT32_MAX;
constexpr size_t kChunkBytes = 1 << 20;

// The files of a graph's external data, by their paths from its folder. Each has the SHA-1 that the graph
// states for it in hex, or nothing.
using DataFiles = std::map<fs::path, std::string>;

// NOLINTNEXTLINE(misc-no-recursion): the parser bounds the depth.
void AddLocations(const references::Graph& graph, DataFiles& files) {
  const auto add = [&](const references::Tensor& tensor) {
    const auto location = tensor.external_data().find("location");
    if (location == tensor.external_data().end()) return;
    std::string& own = files[fs::path(location->second).lexically_normal()];
    if (const auto checksum = tensor.external_data().find("checksum");
        checksum != tensor.external_data().end())
      own = checksum->second;
  };
  for (const references::Tensor& tensor : graph.initializers()) add(tensor);
  for (const references::Node& node : graph.nodes()) {
    for (const references::Attribute& attribute : node.attributes()) {
      add(attribute.tensor());
      if (attribute.has_graph()) AddLocations(attribute.graph(), files);
    }
  }
}

template <class Labels>
void AddPlaces(const Labels& labels, std::vector<size_t>& places) {
  std::vector sorted(labels.begin(), labels.end());
  std::ranges::sort(sorted);
  for (const auto& label : labels) places.push_back(std::ranges::lower_bound(sorted, label) - sorted.begin());
}

// A ZipMap's only attribute is its list of classes.
ClassPlaces ClassesOf(const references::Graph& graph) {
  ClassPlaces classes;
  for (const references::Node& node : graph.nodes()) {
    if (node.op_type() != "ZipMap" || node.outputs().empty()) continue;
    for (const references::Attribute& labels : node.attributes()) {
      AddPlaces(labels.ints(), classes[node.outputs(0)]);
      AddPlaces(labels.strings(), classes[node.outputs(0)]);
    }
  }
  return classes;
}

// Only a checksum ties a graph to one version of its data. Without one, a copy that pauses between the two
// files leaves a pair that is, byte for byte, a sound model.
absl::Status CheckDigest(const fs::path& location, const fs::path& copy, const std::string& checksum) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> sha(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestInit(sha.get(), EVP_sha1()) != 1)
    return absl::FailedPreconditionError("OpenSSL has no SHA-1");
  std::ifstream file(copy, std::ios::binary);
  std::string chunk(kChunkBytes, '\0');
  while (file.read(chunk.data(), kChunkBytes).gcount() > 0)
    EVP_DigestUpdate(sha.get(), chunk.data(), file.gcount());
  if (!file.eof()) return absl::FailedPreconditionError("cannot read " + copy.string());
  std::string digest(EVP_MD_get_size(EVP_sha1()), '\0');
  EVP_DigestFinal(sha.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  if (absl::EqualsIgnoreCase(absl::BytesToHexString(digest), checksum)) return absl::OkStatus();
  // The copy may yet end.
  return absl::UnavailableError(absl::StrCat("its external data ", location.string(),
                                             " does not have the checksum that its graph states"));
}

// The inputs that a request can leave empty.
std::set<std::string> ListsOf(const ScorerSpec& spec) {
  std::set<std::string> lists;
  for (const auto& [name, dims] : spec.dims) {
    if (std::ranges::count(dims, Dim{Axis::kLength}) + std::ranges::count(dims, Dim{Axis::kWidth}) > 0)
      lists.insert(name);
  }
  return lists;
}

class OnnxFile final : public ModelSource {
 public:
  explicit OnnxFile(const ScorerSpec& spec) : file_(spec.file), lists_(ListsOf(spec)) {}

  absl::StatusOr<std::string> Stamp() override {
    std::string stamp = StampOf(file_);
    for (const auto& [location, checksum] : external_) stamp += StampOf(file_.parent_path() / location);
    return stamp;
  }

  absl::StatusOr<std::unique_ptr<Model>> Load() override {
    absl::StatusOr<std::string> bytes = ReadFile(file_, kMostModelBytes);
    if (!bytes.ok()) return bytes.status();
    if (absl::Status read = Read(*bytes); !read.ok()) return read;
    return external_.empty() ? LoadWhole(*std::move(bytes)) : LoadCopy(*bytes);
  }

 private:
  static std::string StampOf(const fs::path& path) {
    struct stat file {};
    stat(path.c_str(), &file);
    return absl::StrCat(file.st_ino, " ", file.st_size, " ", file.st_ctim.tv_sec, " ", file.st_ctim.tv_nsec,
                        ";");
  }

  absl::Status Read(const std::string& bytes) {
    external_.clear();
    references::Model model;
    if (!model.ParseFromString(bytes) || !model.has_graph())
      return absl::InvalidArgumentError("it is no ONNX file, or only a part of one");
    classes_ = ClassesOf(model.graph());
    AddLocations(model.graph(), external_);
    for (const auto& [location, checksum] : external_) {
      if (location.empty() || location.is_absolute() || *location.begin() == "..")
        return absl::InvalidArgumentError("its external data lies outside its folder: " + location.string());
      if (checksum.empty()) {
        return absl::FailedPreconditionError(
            absl::StrCat("its graph states no checksum of its external data ", location.string(),
                         ", so the two could be of different versions. Run tools/seal-onnx on the file where "
                         "it is exported, "
                         "or export it as one file, with external_data=False in PyTorch"));
      }
    }
    needs_guards_ = MayHaveEmptyTensors(model, lists_);
    return absl::OkStatus();
  }

  // The runtime fuses nodes into other kernels, so the guards go into the graph that it has `optimized`.
  absl::StatusOr<std::string> Guarded(const fs::path& optimized, Handover handover) const {
    references::Model model;
    if (std::ifstream file(optimized, std::ios::binary); !model.ParseFromIstream(&file) || !model.has_graph())
      return absl::FailedPreconditionError("cannot read its optimized graph back");
    AddEmptyGuards(model, lists_, handover);
    std::string bytes;
    if (!model.SerializeToString(&bytes)) return absl::InvalidArgumentError("it is too large for one file");
    return bytes;
  }

  // Only the runtime knows whether the graph loads with the cheaper guards. If the graph has external data,
  // it is loaded from `file`, which lies beside that.
  absl::StatusOr<std::unique_ptr<Model>> LoadGuarded(const fs::path& optimized, const fs::path& file) const {
    const auto load = [&](Handover handover) -> absl::StatusOr<std::unique_ptr<Model>> {
      const absl::StatusOr<std::string> bytes = Guarded(optimized, handover);
      if (!bytes.ok()) return bytes.status();
      if (file.empty()) return LoadOnnx(std::string_view(*bytes), classes_, true);
      if (absl::Status written = WriteFile(file, *bytes); !written.ok()) return written;
      return LoadOnnx(file, classes_, true);
    };
    absl::StatusOr<std::unique_ptr<Model>> model = load(Handover::kReshape);
    if (absl::IsInvalidArgument(model.status())) return load(Handover::kCopy);
    return model;
  }

  // A model of one file needs no folder that can be written, unless it outgrows one file as it is optimized.
  absl::StatusOr<std::unique_ptr<Model>> LoadWhole(std::string bytes) const {
    if (!needs_guards_) return LoadOnnx(std::string_view(bytes), classes_, false);
    const int scratch = memfd_create("tariff-model", MFD_CLOEXEC);
    if (scratch < 0) return absl::ErrnoToStatus(errno, "cannot make a file in memory");
    const absl::Cleanup close_scratch = [&] { close(scratch); };
    const fs::path optimized = absl::StrCat("/proc/self/fd/", scratch);
    const absl::Status written = OptimizeOnnx(std::string_view(bytes), optimized);
    if (absl::IsOutOfRange(written)) return LoadCopy(bytes);
    if (!written.ok()) return written;
    std::string().swap(bytes);
    return LoadGuarded(optimized, {});
  }

  // ONNX Runtime maps external data into memory, so the next version would be written into this one as it
  // serves. A copy that has been deleted cannot change.
  absl::StatusOr<std::unique_ptr<Model>> LoadCopy(const std::string& bytes) const {
    std::error_code error;
    std::string folder = fs::temp_directory_path(error) / "tariff-model-XXXXXX";
    if (error || mkdtemp(folder.data()) == nullptr)
      return absl::FailedPreconditionError(
          "cannot make a temporary folder for its external data; set TMPDIR");
    const absl::Cleanup remove = [&] { fs::remove_all(folder, error); };
    for (const auto& [location, checksum] : external_) {
      fs::create_directories((folder / location).parent_path(), error);
      if (!fs::exists(file_.parent_path() / location, error) && !error)
        return absl::UnavailableError("its external data " + location.string() + " is not there yet");
      if (!fs::copy_file(file_.parent_path() / location, folder / location, error)) {
        return absl::FailedPreconditionError(absl::StrCat("cannot copy its external data ", location.string(),
                                                          " to ", folder, ": ", error.message()));
      }
      if (absl::Status same = CheckDigest(location, folder / location, checksum); !same.ok()) return same;
    }
    const fs::path copy = folder / file_.filename();
    if (absl::Status written = WriteFile(copy, bytes); !written.ok()) return written;
    if (!needs_guards_) return LoadOnnx(copy, classes_, false);
    // Its name is random, so no file of the model's has it.
    const fs::path optimized = folder / fs::path(folder).filename();
    if (absl::Status written = OptimizeOnnx(copy, optimized); !written.ok()) return written;
    return LoadGuarded(optimized, optimized.string() + ".guarded");
  }

  const fs::path file_;
  const std::set<std::string> lists_;
  // Of the version that was last read.
  DataFiles external_;
  ClassPlaces classes_;
  bool needs_guards_ = false;
};

}  // namespace

std::unique_ptr<ModelSource> OpenOnnxFile(const ScorerSpec& spec) { return std::make_unique<OnnxFile>(spec); }

}  // namespace tariff::models
