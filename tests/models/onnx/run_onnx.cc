// Loads and runs ONNX files as a host does, for tests/python/test_empty_tensors.py. Any input may be empty.
//
// Each line of input is `FILE OUTPUT NAME=TENSOR...`, in the model's order, and gets `ok TENSOR` or `error
// TEXT`. A tensor is ELEMENT:DIMS:VALUES. Numbers are bytes in hex, and commas part dimensions and strings.
#include <iostream>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "tariff/models/onnx/onnx_file.h"

namespace tariff::models {
namespace {

Tensor Parse(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ':');
  Tensor tensor{static_cast<Element>(std::stoi(parts.at(0)))};
  for (const auto size : absl::StrSplit(parts.at(1), ',', absl::SkipEmpty()))
    tensor.shape.push_back(std::stoi(std::string(size)));
  if (IsNumber(tensor.type)) {
    tensor.numbers = absl::HexStringToBytes(parts.at(2));
  } else {
    tensor.strings = absl::StrSplit(parts.at(2), ',', absl::SkipEmpty());
  }
  return tensor;
}

absl::StatusOr<Tensor> Run(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  ScorerSpec spec{.file = words.at(0)};
  std::vector<Tensor> inputs;
  for (size_t index = 2; index < words.size(); ++index) {
    const std::pair<std::string, std::string> input = absl::StrSplit(words[index], '=');
    spec.dims[input.first] = {{Axis::kLength}};
    inputs.push_back(Parse(input.second));
  }
  const absl::StatusOr<std::unique_ptr<Model>> model = OpenOnnxFile(spec)->Load();
  if (!model.ok()) return absl::InternalError(absl::StrCat("at the load: ", model.status().message()));
  return (*model)->Run(std::move(inputs), words.at(1), kNever);
}

std::string Format(const absl::StatusOr<Tensor>& tensor) {
  if (!tensor.ok()) return "error " + absl::StrReplaceAll(tensor.status().message(), {{"\n", " "}});
  return absl::StrCat("ok ", static_cast<int>(tensor->type), ":", absl::StrJoin(tensor->shape, ","), ":",
                      absl::BytesToHexString(tensor->numbers));
}

}  // namespace
}  // namespace tariff::models

int main() {
  for (std::string line; std::getline(std::cin, line);)
    std::cout << tariff::models::Format(tariff::models::Run(line)) << std::endl;
}
