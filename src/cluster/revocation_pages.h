// The pages of revocations that a node holds, and the latest entry that they have for each member.
//
// A page never changes, its id is a hash of its bytes, and it has only entries that some map has had. Of two
// entries for a member the later wins. So it is always right to add a page, whichever store or node it is
// from.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::cluster {

using page_id = std::uint64_t;
using page_map = std::map<page_id, shared_bytes>;
/// In order of member.
using revocation_list = google::protobuf::RepeatedPtrField<revocation>;

/// The map's entries are moved into a page once it has this many.
constexpr int min_page_entries = 1000;
constexpr int max_page_entries = 10'000;

/// What an entry says of its member.
struct member_standing {
  millis changed_ms = 0;
  std::uint64_t epoch : 63 = 0;
  bool revoked : 1 = false;

  static member_standing of(const revocation& entry);
};

page_id id_of_page(std::string_view bytes);
/// For file names, keys and URLs.
std::string page_name(page_id id);
/// The page that the next map may make of this map's entries. Every node that has the map can make it too.
std::string next_page_of(const cluster_map& map);

class revocation_pages {
 public:
  /// Does nothing if it has the page, or the bytes are not one.
  void add(shared_bytes bytes);

  [[nodiscard]] const page_map& held() const { return held_; }
  /// Null if it is not held.
  [[nodiscard]] shared_bytes find(page_id id) const;
  [[nodiscard]] std::vector<page_id> lacking(const google::protobuf::RepeatedField<page_id>& named) const;
  /// Those that are held, and that the map does not name.
  [[nodiscard]] std::vector<page_id> unnamed_by(const cluster_map& map) const;

  [[nodiscard]] std::optional<member_standing> standing_of(std::uint64_t member) const;
  /// The pages that have that entry, each with the epoch that it gives. Several stores may have paged it.
  [[nodiscard]] std::vector<std::pair<page_id, std::uint64_t>> copies_of(std::uint64_t member) const;
  [[nodiscard]] millis newest_ms() const { return newest_ms_; }
  [[nodiscard]] std::uint64_t newest_epoch() const { return newest_epoch_; }

 private:
  struct paged_entry {
    millis changed_ms;
    std::uint32_t epoch;      // as in a session's id
    std::uint32_t page : 31;  // its place in `ids_`
    bool revoked : 1;
  };

  page_map held_;
  std::vector<page_id> ids_;
  absl::flat_hash_map<std::uint64_t, paged_entry> latest_;
  std::multimap<std::uint64_t, paged_entry> repeats_;  // of the entries in `latest_`
  millis newest_ms_ = 0;
  std::uint64_t newest_epoch_ = 0;
};

}  // namespace touchline::cluster
