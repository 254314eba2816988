#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/http_message.h"

// Takes a caller's own depth out of each place where a stock framework may look for the parameter `name`.
namespace tariff::service {

// Many frameworks ignore case, and CGI's and PHP's turn '-', '.' and ' ' into '_'.
bool MayBeTakenFor(std::string_view spelled, std::string_view name);

// Of a query, or of a posted form.
std::string FormWithout(std::string_view form, std::string_view name);
// The values, decoded, that a framework may find there.
std::vector<std::string> ValuesInForm(std::string_view form, std::string_view name);
// Of the value of a Cookie header.
std::string CookiesWithout(std::string_view cookies, std::string_view name);
// Of a request's body, if that is a form. InvalidArgument if it cannot be taken out.
absl::StatusOr<std::string> BodyWithout(const HttpHead& head, std::string_view body, std::string_view name);

}  // namespace tariff::service
