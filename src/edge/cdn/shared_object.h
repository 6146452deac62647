// The names of the shared route's objects.
//
// - A path names one sequence of bytes for ever. It has a tag of the seal, since a restored cluster can give
//   a number to another segment.
// - It spells all that the bytes depend on, and nothing of the viewer. So everyone with one combination, or
//   one stretch of ads, shares it, at every edge.
// - An object has only one spelling, or a cache could be made to fetch it under many.
#pragma once

#include <optional>
#include <string>

#include "model/match.pb.h"
#include "render/object_key.h"

namespace touchline::edge {

constexpr std::string_view shared_route_prefix = "/v1/shared/";

struct shared_object {
  render::source_key source;           // of a whole segment, which is no slate
  std::optional<combination> variant;  // nothing for plain, ads and sound
  std::uint64_t tag = 0;
  bool init = false;  // the one that the segment needs, in place of the segment

  static shared_object of(const model::seal& sealed, const render::source_key& source,
                          std::optional<combination> variant = std::nullopt);
  /// Nothing unless path() would spell it so.
  static std::optional<shared_object> parse(std::string_view path);
  /// `/v1/shared/MATCH/TAG/TRACK[/FORM]/NUMBER.m4s`. A composite's form begins with `c`.
  [[nodiscard]] std::string path() const;
  bool operator==(const shared_object&) const = default;
};

}  // namespace touchline::edge
