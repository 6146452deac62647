// Puts a viewer's own few hundred bytes in front of a shared composite. This runs once a viewer a segment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "edge/edge_context.h"
#include "model/ad_window.h"
#include "model/types.h"

namespace touchline::edge {

/// `{"version":0,"language":"es","stats":"radar","sponsor":"aurora"}`
std::string preferences_json(const feed::match& match, const sessions::preferences& chosen);

struct receipts_due {
  std::optional<impression> own;
  std::optional<impression> previous;  // as parts_sent::owed_before gives it
};

struct viewer_box_content {
  std::optional<sessions::preferences> chosen;  // empty only if it is plain
  receipts_due receipts;
  int part = 0;
  std::optional<std::size_t> part_bytes;  // in a streamed response: how many follow, up to the next such box
  bool ends_stream = false;
  ad_window ads;
};

class response_builder {
 public:
  explicit response_builder(const edge_context& edge);

  /// The answer's views last until the next call.
  http::response segment(const viewer_slot& viewer, const feed::match& match, const feed::held_seal& held,
                         const viewer_box_content& content);
  /// Appends only the box.
  void append_box(std::string& out, const viewer_slot& viewer, const feed::match& match,
                  const feed::held_seal& held, const viewer_box_content& content);
  /// For the last answer.
  void add_header(http::response& answer, std::string_view name, std::string_view value);
  void add_header(http::response& answer, std::string_view name, std::uint64_t value);
  /// The 204 for a wait that has run out.
  http::response nothing_yet(const viewer_slot& viewer);
  /// Audio carries no viewer box, and so no receipt.
  http::response audio(const viewer_slot& viewer);

 private:
  const std::string& choice_members(const feed::match& match, combination choice);
  /// The receipts that have been confirmed, and whether to move.
  void append_notices(const viewer_slot& viewer);

  const cluster::map_view& view_;
  const auth::credentials& signer_;
  sessions::session_store& sessions_;
  absl::flat_hash_map<std::pair<match_id, combination>, std::string> choice_members_;
  std::vector<segment_number> confirmed_;
  std::string common_headers_;
  std::string json_;
  std::string box_;
  std::string headers_;
};

}  // namespace touchline::edge
