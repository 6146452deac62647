#include "media/dash_manifest.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <memory>

#include "media/dash_listing.h"
#include "media/xml.h"

namespace touchline::media {
namespace {

using xml::attribute;
using xml::children;
using xml::last_child;
using xml::number_attribute;

constexpr std::size_t max_representations = 64;
constexpr std::uint64_t max_segments = 8;

struct segment_position {
  std::uint64_t number = 0;
  std::uint64_t time = 0;
};

/// Fills in `$Number%05d$` and its like (ISO 23009-1, 5.3.9.4.4).
std::string expand(const std::string& pattern, const xmlNode* representation, segment_position at) {
  std::string uri;
  bool is_identifier = true;
  for (const absl::string_view piece : absl::StrSplit(pattern, '$')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(piece, absl::MaxSplits('%', 1));
    const auto& [name, format] = parts;
    is_identifier = !is_identifier;
    if (!is_identifier) {
      uri.append(piece.data(), piece.size());
    } else if (name == "Number" || name == "Time") {
      std::uint32_t width = 0;
      const bool padded = absl::SimpleAtoi(format.substr(0, format.find('d')), &width);
      uri += fmt::format("{:0{}}", name == "Time" ? at.time : at.number, padded ? std::min(width, 32U) : 1U);
    } else if (name.empty()) {
      uri += '$';
    } else {
      uri += attribute(representation, name == "Bandwidth" ? "bandwidth" : "id");
    }
  }
  return uri;
}

std::deque<segment_position> positions_in(xmlNode* pattern) {
  segment_position next{.number = number_attribute(pattern, "startNumber", 1)};
  xmlNode* timeline = last_child(pattern, "SegmentTimeline");
  // ffmpeg writes its first manifest before most tracks have a segment, which can then overtake it.
  if (children(timeline, "S").empty()) {
    return {next};
  }
  std::deque<segment_position> newest;
  for (const xmlNode* entry : children(timeline, "S")) {
    next.time = number_attribute(entry, "t", next.time);
    const std::uint64_t duration = number_attribute(entry, "d", 0);
    const std::uint64_t count = number_attribute(entry, "r", 0) + 1;
    for (std::uint64_t index = count - std::min(count, max_segments); index < count; ++index) {
      newest.push_back({next.number + index, next.time + index * duration});
    }
    newest.erase(newest.begin(), newest.end() - static_cast<int>(std::min(newest.size(), max_segments)));
    next = {next.number + count, next.time + count * duration};
  }
  return newest;
}

hls_playlist files_of(xmlNode* representation, xmlNode* adaptation_set) {
  hls_playlist files;
  for (const xmlNode* events : children(adaptation_set->parent, "EventStream")) {
    files.left_out.insert(attribute(events, "schemeIdUri").starts_with("urn:scte:scte35")
                              ? "SCTE-35 cues in a DASH manifest"
                              : "DASH events");
  }
  xmlNode* own = last_child(representation, "SegmentTemplate");
  if (xmlNode* pattern = own != nullptr ? own : last_child(adaptation_set, "SegmentTemplate")) {
    files.init_uri = expand(attribute(pattern, "initialization"), representation, {});
    for (const segment_position at : positions_in(pattern)) {
      files.segment_uris.push_back(expand(attribute(pattern, "media"), representation, at));
    }
  } else {
    xmlNode* list = last_child(representation, "SegmentList");
    files.init_uri = attribute(last_child(list, "Initialization"), "sourceURL");
    for (const xmlNode* segment : children(list, "SegmentURL")) {
      files.segment_uris.push_back(attribute(segment, "media"));
    }
  }
  return files;
}

}  // namespace

segment_list_features read_segment_lists(std::string_view text) {
  const auto document = xml::parse(text);
  segment_list_features found;
  for (xmlNode* period : children(xmlDocGetRootElement(document.get()), "Period")) {
    for (xmlNode* set : children(period, "AdaptationSet")) {
      for (xmlNode* representation : children(set, "Representation")) {
        for (xmlNode* owner : {representation, set, period}) {
          xmlNode* list = last_child(owner, "SegmentList");
          found.byte_ranges |= !attribute(last_child(list, "SegmentURL"), "mediaRange").empty();
          found.start_number |= number_attribute(list, "startNumber", 0) != 0;
        }
      }
    }
  }
  return found;
}

std::optional<std::vector<dash_representation>> read_manifest(std::string_view text) {
  const auto document = xml::parse(text);
  xmlNode* root = xmlDocGetRootElement(document.get());
  if (!xml::is_named(root, "MPD") || document->intSubset != nullptr) {
    return std::nullopt;
  }
  std::vector<dash_representation> found;
  for (xmlNode* set : children(last_child(root, "Period"), "AdaptationSet")) {
    for (xmlNode* representation : children(set, "Representation")) {
      if (found.size() < max_representations) {
        found.push_back(
            {read_listing(representation), files_of(representation, set), attribute(representation, "id")});
        found.back().files.ended = attribute(root, "type") != "dynamic";
      }
    }
  }
  std::vector<track_listing*> all;
  std::ranges::transform(found, std::back_inserter(all),
                         [](dash_representation& each) { return &each.listed; });
  leave_out_other_pictures(all);
  for (auto& [listed, files, id] : found) {
    if (!listed.left_out_as.empty()) {
      files.left_out.insert(listed.left_out_as);
    }
  }
  return found;
}

}  // namespace touchline::media
