// The names of the shared route's objects, and their signed URLs at the CDN.
//
// - A path names one sequence of bytes for ever. It has a tag of the seal, since a restored cluster can give
//   a number to another segment.
// - A URL is the same for every viewer and at every edge, and its token is in the query, outside the cache
// key.
// - It expires thirty segments' time after its seal.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>

#include "cluster/config/settings.h"
#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::edge {

constexpr std::string_view shared_route_prefix = "/v1/shared/";

struct shared_object {
  match_id match = 0;
  std::uint64_t tag = 0;
  track_id track = 0;
  segment_number number = 0;
  bool init = false;  // the one that the segment needs, in place of the segment

  static shared_object of(const model::seal& sealed, track_id track, bool init = false);
  /// Nothing unless path() would spell it so.
  static std::optional<shared_object> parse(std::string_view path);
  [[nodiscard]] std::string path() const;
  bool operator==(const shared_object&) const = default;
};

/// Unix time.
millis cdn_url_expiry_ms(const model::seal& sealed);

/// `?token=…&expires=…`, in the form that `signing` names.
std::string signed_query(std::string_view signing, std::string_view secret, std::string_view path,
                         std::int64_t expires_s);

class cdn_urls {
 public:
  /// The secret may change between calls.
  cdn_urls(cluster::cdn_settings settings, std::function<std::string()> secret)
      : settings_(std::move(settings)), secret_(std::move(secret)) {}

  /// The first that is made for an object is kept, so a rotation changes none that has been given out.
  const std::string& of(const model::seal& sealed, track_id track, bool init = false);
  void forget_expired(millis now_ms);

 private:
  struct entry {
    std::string url;
    millis expiry_ms = 0;
  };

  cluster::cdn_settings settings_;
  std::function<std::string()> secret_;
  absl::flat_hash_map<std::tuple<match_id, segment_number, track_id, bool>, entry> made_;
};

}  // namespace touchline::edge
