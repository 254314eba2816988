#include "tariff/mesh/candidates.h"

#include <google/protobuf/unknown_field_set.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

using google::protobuf::UnknownFieldSet;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

constexpr int kField = v1::RankRequest::kCandidatesFieldNumber;
constexpr uint32_t kTag = WireFormatLite::MakeTag(kField, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);

CodedInputStream StreamOf(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
}

bool Merge(std::string_view bytes, v1::RankRequest& request) {
  CodedInputStream input = StreamOf(bytes);
  return request.MergeFromCodedStream(&input) && input.ConsumedEntireMessage();
}

UnknownFieldSet& UnknownsOf(v1::RankRequest& request) {
  return *v1::RankRequest::GetReflection()->MutableUnknownFields(&request);
}

bool HasUnknowns(const v1::RankRequest& request) {
  static const google::protobuf::Reflection* const reflection = v1::RankRequest::GetReflection();
  return !reflection->GetUnknownFields(request).empty();
}

void DropUnknowns(v1::RankRequest& request) {
  if (HasUnknowns(request)) UnknownFieldSet().Swap(&UnknownsOf(request));
}

void Append(std::string&& part, std::string& whole) {
  if (whole.empty()) return whole.swap(part);
  whole += part;
}

template <class... Parts>
absl::Status Malformed(const Parts&... parts) {
  return absl::InvalidArgumentError(absl::StrCat(parts...));
}

absl::Status CheckOneList(const std::string& name, const v1::Values& values) {
  const int most =
      std::max({values.floats_size(), values.doubles_size(), values.ints_size(), values.strings_size()});
  if (most == CountOf(values)) return absl::OkStatus();
  return Malformed("'", name, "' has more than one of floats, doubles, ints and strings");
}

absl::Status Check(const v1::Candidates& candidates) {
  const int count = candidates.ids_size();
  if (count > kMaxCandidates)
    return Malformed("there are ", count, " candidates, and the limit is ", kMaxCandidates);
  for (const auto& [name, values] : candidates.features()) {
    if (absl::Status checked = CheckOneList(name, values); !checked.ok()) return checked;
    const int size = CountOf(values);
    if (count == 0 ? size > 0 : size == 0 || size % count != 0) {
      return Malformed("the feature '", name, "' has ", size, " values for ", count,
                       " ids, and needs the same number for each");
    }
  }
  for (const auto& [name, values] : candidates.context()) {
    if (absl::Status checked = CheckOneList(name, values); !checked.ok()) return checked;
    if (candidates.features().contains(name))
      return Malformed("'", name, "' is in both features and context");
  }
  return absl::OkStatus();
}

void DropRepeats(v1::Candidates& candidates) {
  absl::flat_hash_set<uint64_t> seen(candidates.ids_size());
  std::vector<int> firsts;
  firsts.reserve(candidates.ids_size());
  for (int position = 0; position < candidates.ids_size(); ++position) {
    if (seen.insert(candidates.ids(position)).second) firsts.push_back(position);
  }
  if (std::ssize(firsts) == candidates.ids_size()) return;
  // The context may be long, so it is not copied.
  v1::Candidates aside;
  aside.mutable_context()->swap(*candidates.mutable_context());
  candidates = Select(candidates, firsts);
  candidates.mutable_context()->swap(*aside.mutable_context());
}

template <class List>
void SelectRows(const List& all, int rows, std::span<const int> positions, List& selected) {
  if (all.empty()) return;
  const int64_t width = all.size() / rows;
  selected.Reserve(static_cast<int>(width * std::ssize(positions)));
  for (const int position : positions)
    selected.Add(all.begin() + position * width, all.begin() + (position + 1) * width);
}

}  // namespace

bool ParseAroundCandidates(std::string_view bytes, v1::RankRequest& request) {
  // Every spelling of the tag begins with this byte.
  if (bytes.find(static_cast<char>(kTag | 0x80)) == std::string_view::npos) {
    if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
    DropUnknowns(request);
    return true;
  }
  request.Clear();
  std::optional<std::string> candidates;
  size_t unparsed = 0;
  CodedInputStream input = StreamOf(bytes);
  for (size_t at = 0; at < bytes.size(); at = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    if (tag != kTag) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      continue;
    }
    // Parts of one message merge by being joined.
    std::string part;
    if (!WireFormatLite::ReadBytes(&input, &part) || !Merge(bytes.substr(unparsed, at - unparsed), request))
      return false;
    Append(std::move(part), candidates ? *candidates : candidates.emplace());
    unparsed = input.CurrentPosition();
  }
  if (!Merge(bytes.substr(unparsed), request)) return false;
  DropUnknowns(request);
  if (candidates) UnknownsOf(request).AddLengthDelimited(kField)->swap(*candidates);
  return true;
}

absl::Status ParseCandidates(std::string_view bytes, v1::Candidates& candidates) {
  if (!candidates.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return Malformed("`candidates` is not a Candidates message, or its text is not UTF-8");
  if (absl::Status checked = Check(candidates); !checked.ok()) return checked;
  DropRepeats(candidates);
  return absl::OkStatus();
}

int CountOf(const v1::Values& values) {
  return values.floats_size() + values.doubles_size() + values.ints_size() + values.strings_size();
}

v1::Candidates Select(const v1::Candidates& candidates, std::span<const int> positions) {
  v1::Candidates selected;
  const int rows = candidates.ids_size();
  SelectRows(candidates.ids(), rows, positions, *selected.mutable_ids());
  for (const auto& [name, all] : candidates.features()) {
    v1::Values& values = (*selected.mutable_features())[name];
    SelectRows(all.floats(), rows, positions, *values.mutable_floats());
    SelectRows(all.doubles(), rows, positions, *values.mutable_doubles());
    SelectRows(all.ints(), rows, positions, *values.mutable_ints());
    SelectRows(all.strings(), rows, positions, *values.mutable_strings());
  }
  for (const auto& [name, shared] : candidates.context()) {
    v1::Values& values = (*selected.mutable_context())[name] = shared;
    values.DiscardUnknownFields();
  }
  return selected;
}

}  // namespace tariff
