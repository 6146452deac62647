// Where a match lives in etcd. Its two heads change by compare-and-set, each on its own, so that a busy event
// feed cannot hold up video. Every other key is written once, together with a head, and later erased.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"
#include "origin/etcd/etcd.h"

namespace touchline::origin {

/// Of video_head, and of everything that it leads to.
constexpr std::uint32_t stored_format = 1;

constexpr std::string_view feed_folder = "feed/";

enum class record : std::uint8_t {
  video_head,
  event_head,
  seal,                  // by number
  batch,                 // by first `seq`
  segment_fingerprints,  // by page
  event_fingerprints,    // by page
  event_summaries,       // by the `seq` of the summary before
};

struct record_key {
  record kind = record::video_head;
  match_id match = 0;
  std::uint64_t index = 0;
};

std::string key_of(record kind, match_id match, std::uint64_t index = 0);
std::optional<record_key> parse_key(const std::string& key);

/// Indexes in [first, end).
key_range range_of(record kind, match_id match, std::uint64_t first, std::uint64_t end);
key_range all_heads(revision modified_after);
key_range all_batches();

}  // namespace touchline::origin
