#include "tariff/models/onnx/onnx_file.h"

#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_cat.h"
#include "references.pb.h"
#include "tariff/disk/files.h"
#include "tariff/models/onnx/data_names.h"
#include "tariff/models/onnx/empty_guards.h"
#include "tariff/models/onnx/onnx_model.h"

namespace tariff::models {
namespace {

namespace fs = std::filesystem;

// A message of Protocol Buffers holds no more.
constexpr size_t kMostModelBytes = INT32_MAX;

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

// It ends once its graph and its data may be of two versions.
class ModelWithData final : public Model {
 public:
  ModelWithData(std::unique_ptr<Model> model, DataNames names)
      : model_(std::move(model)), names_(std::move(names)) {}

  const Signature& signature() const override { return model_->signature(); }
  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& output, Time due) override {
    return model_->Run(std::move(inputs), output, due);
  }
  bool Remains() override { return !names_.InDoubt(); }

 private:
  const std::unique_ptr<Model> model_;
  const DataNames names_;
};

class OnnxFile final : public ModelSource {
 public:
  explicit OnnxFile(fs::path file) : file_(std::move(file)) {}

  absl::StatusOr<std::string> Stamp() override {
    std::string stamp = StampOf(file_);
    for (const auto& [location, checksum] : external_) stamp += StampOf(file_.parent_path() / location);
    return stamp;
  }

  absl::StatusOr<std::unique_ptr<Model>> Load() override {
    const absl::StatusOr<std::string> stamp = Stamp();
    absl::StatusOr<std::string> bytes = ReadFile(file_, kMostModelBytes);
    if (!bytes.ok()) return bytes.status();
    if (absl::Status read = ReadAndGuard(*bytes); !read.ok()) return read;
    if (external_.empty()) return LoadOnnxBytes(*bytes, classes_);
    if (absl::Status together = CheckWrittenTogether(file_, external_); !together.ok()) return together;
    DataNames names(file_, *bytes);
    absl::StatusOr<std::unique_ptr<Model>> model = LoadCopy(*bytes, names);
    if (!model.ok()) return model;
    // Files that changed meanwhile may have been half written, and are loaded again.
    if (Stamp() == stamp) names.Remember();
    return std::make_unique<ModelWithData>(*std::move(model), std::move(names));
  }

 private:
  static std::string StampOf(const fs::path& path) {
    struct stat file {};
    stat(path.c_str(), &file);
    return absl::StrCat(file.st_ino, " ", file.st_size, " ", file.st_ctim.tv_sec, " ", file.st_ctim.tv_nsec,
                        ";");
  }

  absl::Status ReadAndGuard(std::string& bytes) {
    external_.clear();
    references::Model model;
    if (!model.ParseFromString(bytes) || !model.has_graph())
      return absl::InvalidArgumentError("it is no ONNX file, or only a part of one");
    classes_ = ClassesOf(model.graph());
    AddLocations(model.graph(), external_);
    for (const auto& [location, checksum] : external_) {
      if (location.empty() || location.is_absolute() || *location.begin() == "..")
        return absl::InvalidArgumentError("its external data lies outside its folder: " + location.string());
    }
    if (AddEmptyGuards(model)) model.SerializeToString(&bytes);
    return absl::OkStatus();
  }

  // ONNX Runtime maps external data into memory, so the next version would be written into this one as it
  // serves. A copy that has been deleted cannot change.
  absl::StatusOr<std::unique_ptr<Model>> LoadCopy(const std::string& bytes, DataNames& names) const {
    std::error_code error;
    std::string folder = fs::temp_directory_path(error) / "tariff-model-XXXXXX";
    if (error || mkdtemp(folder.data()) == nullptr)
      return absl::FailedPreconditionError(
          "cannot make a temporary folder for its external data; set TMPDIR");
    const absl::Cleanup remove = [&] { fs::remove_all(folder, error); };
    for (const auto& [location, checksum] : external_) {
      fs::create_directories((folder / location).parent_path(), error);
      if (!fs::copy_file(file_.parent_path() / location, folder / location, error)) {
        return absl::FailedPreconditionError(absl::StrCat("cannot copy its external data ", location.string(),
                                                          " to ", folder, ": ", error.message()));
      }
      absl::Status same = checksum.empty() ? names.Add(location, folder / location)
                                           : CheckDigest(location, folder / location, checksum);
      if (!same.ok()) return same;
    }
    const fs::path copy = folder / file_.filename();
    if (absl::Status written = WriteFile(copy, bytes); !written.ok()) return written;
    return LoadOnnxFile(copy, classes_);
  }

  const fs::path file_;
  // Of the version that was last read.
  DataFiles external_;
  ClassPlaces classes_;
};

}  // namespace

std::unique_ptr<ModelSource> OpenOnnxFile(const fs::path& file) { return std::make_unique<OnnxFile>(file); }

}  // namespace tariff::models
