#include "overlay/input/protection.h"

#include <fmt/format.h>

#include "overlay/input/labels.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::uint32_t max_rotate_s = 86'400;

}  // namespace

std::string read_protection(const json& catalogue, model::catalogue& out) {
  const json given = catalogue.value("protection", json());
  if (given.is_null()) {
    return {};
  }
  if (std::string unknown = check_keys(given, R"("protection")", {"scheme", "rotate_s"}); !unknown.empty()) {
    return unknown;
  }
  if (given.value("scheme", json()) != "cbcs") {
    return R"("protection" needs "scheme": "cbcs", which is the only one)";
  }
  std::uint32_t rotate_s = 0;
  std::string error = read_count(given, "rotate_s", "seconds", max_rotate_s, rotate_s);
  out.mutable_protection()->set_rotate_s(rotate_s);
  return error;
}

json protection_json(const model::protection& protection) {
  json object = {{"scheme", "cbcs"}};
  if (protection.rotate_s() != 0) {
    object["rotate_s"] = protection.rotate_s();
  }
  return object;
}

}  // namespace touchline::overlay
