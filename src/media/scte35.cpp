#include "media/scte35.h"

#include <algorithm>
#include <array>
#include <boost/crc.hpp>

#include "media/box_writer.h"
#include "media/fmp4.h"
#include "util/assert.h"

namespace touchline::media {
namespace {

using namespace std::string_view_literals;

constexpr std::uint64_t table_id = 0xfc;
constexpr std::uint64_t splice_insert = 5;
constexpr std::uint64_t time_signal = 6;
constexpr std::uint64_t unstated_length = 0xfff;
constexpr std::uint64_t segmentation_descriptor = 2;
constexpr std::string_view scte_identifier = "CUEI";
constexpr std::uint64_t ticks_a_ms = 90;
constexpr std::uint64_t pts_mask = (std::uint64_t{1} << 33) - 1;
constexpr std::size_t crc_bytes = 4;
constexpr auto cue_scheme = "urn:scte:scte35:2013:bin\0"sv;
constexpr std::size_t max_cue_box_bytes = 16'384;
/// Those that start a break, each before any that can be nested in it: none, a break, ad blocks, placement
/// opportunities and single ads. The next number ends it.
constexpr std::array<std::uint32_t, 8> segmentations{0, 0x22, 0x44, 0x46, 0x34, 0x36, 0x30, 0x32};

std::uint32_t crc_of(std::string_view bytes) {
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

std::uint32_t duration_ms_of(std::uint64_t ticks) {
  return static_cast<std::uint32_t>(std::min(ticks, pts_mask) / ticks_a_ms);
}

std::optional<std::uint64_t> read_splice_time(field_reader& fields) {
  const std::uint64_t first = fields.number(1);
  return (first & 0x80) != 0 ? std::optional((first << 32 | fields.u32()) & pts_mask) : std::nullopt;
}

/// An insert and a segmentation descriptor begin alike.
splice read_event(field_reader& fields) {
  splice one;
  one.set_event_id(fields.u32());
  one.set_type((fields.number(1) & 0x80) != 0 ? splice::cancellation : splice::break_start);
  return one;
}

void read_insert(field_reader& fields, splice_info& info) {
  splice& one = info.splices.emplace_back(read_event(fields));
  if (one.type() == splice::cancellation) {
    return;
  }
  const std::uint64_t flags = fields.number(1);
  const bool by_component = (flags & 0x40) == 0;
  const bool is_immediate = (flags & 0x10) != 0;
  one.set_type((flags & 0x80) != 0 ? splice::break_start : splice::break_end);
  for (std::uint64_t left = by_component ? fields.number(1) : 1; left > 0; --left) {
    fields.skip(by_component ? 1 : 0);
    const auto pts = is_immediate ? std::nullopt : read_splice_time(fields);
    info.pts = info.pts ? info.pts : pts;
  }
  one.set_duration_ms((flags & 0x20) != 0 ? duration_ms_of(fields.number(5) & pts_mask) : 0);
}

void read_segmentation(field_reader& fields, splice_info& info) {
  splice one = read_event(fields);
  if (one.type() != splice::cancellation) {
    const std::uint64_t flags = fields.number(1);
    fields.skip((flags & 0x80) == 0 ? 6 * fields.number(1) : 0);  // components
    one.set_duration_ms((flags & 0x40) != 0 ? duration_ms_of(fields.number(5)) : 0);
    fields.skip(fields.skip(1).number(1));  // the UPID
    const auto type = static_cast<std::uint32_t>(fields.number(1));
    one.set_segmentation(type & ~1U);
    one.set_type(type == one.segmentation() ? splice::break_start : splice::break_end);
    if (one.segmentation() == 0 || std::ranges::count(segmentations, one.segmentation()) == 0) {
      return;
    }
  }
  info.splices.push_back(one);
}

bool read_descriptors(field_reader& section, splice_info& info) {
  const std::size_t length = section.number(2);
  field_reader loop(section.rest().substr(0, length));
  section.skip(length);
  while (!loop.rest().empty()) {
    const std::uint64_t tag = loop.number(1);
    const std::size_t size = loop.number(1);
    field_reader fields(loop.rest().substr(0, size));
    if (tag == segmentation_descriptor && fields.rest().starts_with(scte_identifier)) {
      read_segmentation(fields.skip(scte_identifier.size()), info);
    }
    if (loop.skip(size).overran() || fields.overran()) {
      return false;
    }
  }
  return true;
}

std::string_view after_string(std::string_view text) {
  return text.substr(std::min(text.find('\0'), text.size() - 1) + 1);
}

millis announced_ms(const splice& one) {
  return one.time_ms() - one.notice_ms();
}

/// At one moment, an outer event starts before those within it.
bool comes_before(const splice& a, const splice& b) {
  const auto rank = [](const splice& each) {
    return std::tuple(each.type(), std::ranges::find(segmentations, each.segmentation()),
                      each.duration_ms() != 0, -millis{each.duration_ms()});
  };
  return std::abs(a.time_ms() - b.time_ms()) > splice_tolerance_ms ? a.time_ms() < b.time_ms()
                                                                   : rank(a) < rank(b);
}

}  // namespace

millis splice_info::after_ms(std::int64_t frame_us) const {
  constexpr std::uint64_t half_round = (pts_mask + 1) / 2;
  const auto frame = static_cast<std::uint64_t>(frame_us / 100 * 9);
  const auto ticks =
      static_cast<millis>(((pts.value_or(frame) - frame + half_round) & pts_mask) - half_round);
  return ticks / static_cast<millis>(ticks_a_ms);
}

void splice_info::default_duration(millis duration_ms) {
  for (splice& each : splices) {
    if (each.duration_ms() == 0) {
      each.set_duration_ms(
          static_cast<std::uint32_t>(std::min<millis>(duration_ms, duration_ms_of(pts_mask))));
    }
  }
}

void splice_info::append_at(millis time_ms, std::vector<splice>& out) const {
  for (const splice& each : splices) {
    out.emplace_back(each).set_time_ms(time_ms);
  }
}

std::optional<splice_info> read_splice_info(std::string_view section) {
  const std::size_t size = 3 + (field_reader(section).skip(1).number(2) & 0xfff);
  if (size > section.size() || size < crc_bytes || crc_of(section.substr(0, size)) != 0) {
    return std::nullopt;
  }
  field_reader fields(section.substr(0, size - crc_bytes));
  const bool is_known = fields.number(1) == table_id && fields.skip(2).number(1) == 0;
  const std::uint64_t adjustment = fields.number(5);
  const bool is_encrypted = adjustment >> 39 != 0;
  const std::uint64_t command_bytes = fields.skip(1).number(3) & unstated_length;
  const std::uint64_t command = fields.number(1);
  splice_info info;
  if (command == splice_insert) {
    read_insert(fields, info);
  } else if (command == time_signal) {
    field_reader after_command = fields;
    info.pts = read_splice_time(fields);
    fields = command_bytes == unstated_length ? fields : after_command.skip(command_bytes);
    if (!read_descriptors(fields, info)) {
      return std::nullopt;
    }
  }
  if (info.pts) {
    info.pts = (*info.pts + adjustment) & pts_mask;
  }
  return is_known && !is_encrypted && !fields.overran() ? std::optional(std::move(info)) : std::nullopt;
}

std::string write_splice_info(const splice& one) {
  const bool cancels = one.type() == splice::cancellation;
  const bool is_insert = one.segmentation() == 0 || cancels;
  const bool starts = one.type() == splice::break_start;
  const bool has_duration = one.duration_ms() != 0;
  std::string event;
  append_number(event, one.event_id(), 4);
  append_number(event, cancels ? 0xff : 0x7f, 1);  // reserved bits are all ones
  const std::uint64_t ticks = one.duration_ms() * ticks_a_ms;
  std::string command = "\x7f";  // a time signal with no time
  std::string descriptors;
  if (cancels) {
    command = event;
  } else if (is_insert) {
    append_number(event, (starts ? 0x80 : 0) | (has_duration ? 0x20 : 0) | 0x5f, 1);
    append_number(event, std::uint64_t{0xfe} << 32 | ticks, has_duration ? 5 : 0);
    append_number(event, 0, 4);  // no programme id or avail numbers
    command = event;
  } else {
    append_number(event, has_duration ? 0xff : 0xbf, 1);
    append_number(event, ticks, has_duration ? 5 : 0);
    append_number(event, (one.segmentation() + (starts ? 0 : 1)) << 16, 5);  // with no UPID or numbers
    append_number(descriptors, segmentation_descriptor << 8 | (scte_identifier.size() + event.size()), 2);
    descriptors.append(scte_identifier).append(event);
  }
  std::string out;
  append_number(out, table_id << 16, 3);
  append_number(out, 0, 7);                          // the version, no encryption and no adjustment
  append_number(out, 0xfff000 | command.size(), 3);  // for every tier
  append_number(out, is_insert ? splice_insert : time_signal, 1);
  append_number(out.append(command), descriptors.size(), 2);
  out += descriptors;
  set_number(out, 1, 0x3000 | (out.size() - 3 + crc_bytes), 2);
  append_number(out, crc_of(out), crc_bytes);
  return out;
}

bool has_cue(std::string_view emsg) {
  field_reader fields(emsg);
  return fields.skip(fields.number(1) == 1 ? 23 : 3).rest().starts_with(cue_scheme);
}

std::string cue_boxes_of(std::string_view segment) {
  std::string boxes;
  while (const auto next = take_box(segment)) {
    if (next->type == "emsg" && has_cue(next->content)) {
      boxes += next->whole.substr(0, max_cue_box_bytes - boxes.size());
    }
  }
  return boxes;
}

std::vector<splice> read_cue_boxes(std::string_view boxes, millis start_ms, std::set<std::string>& left_out) {
  std::vector<splice> splices;
  while (const auto next = take_box(boxes)) {
    field_reader fields(next->content);
    const bool is_absolute = fields.number(1) == 1;  // and its scheme and value follow its numbers
    fields.skip(3);
    fields = is_absolute ? fields : field_reader(after_string(after_string(fields.rest())));
    const std::uint32_t timescale = fields.u32();
    const std::uint64_t ticks = fields.number(is_absolute ? 8 : 4);
    const std::uint32_t duration = fields.u32();
    const std::string_view rest = fields.skip(4).rest();
    auto info = read_splice_info(is_absolute ? after_string(after_string(rest)) : rest);
    if (!info || timescale == 0) {
      left_out.insert(unreadable_cues);
      continue;
    }
    info->default_duration(duration == UINT32_MAX ? 0 : to_millis(duration, timescale));
    info->append_at(to_millis(ticks, timescale) - (is_absolute ? start_ms : 0), splices);
  }
  if (!boxes.empty()) {
    left_out.insert(unreadable_cues);
  }
  return splices;
}

std::string write_cue_box(const splice& one) {
  TOUCHLINE_ASSERT(one.time_ms() >= 0);
  std::string out;
  append_box(out, "emsg", [&] {
    append_words(out, {1U << 24, 1000});  // the version, and the timescale
    append_number(out, static_cast<std::uint64_t>(one.time_ms()), 8);
    append_words(out, {one.duration_ms(), one.event_id()});
    out.append(cue_scheme).append(1, '\0').append(write_splice_info(one));
  });
  return out;
}

bool withdraws(const splice& later, const splice& earlier) {
  const millis told_ms = announced_ms(later);
  if (later.type() == splice::cancellation) {
    return later.event_id() == earlier.event_id() && told_ms <= earlier.time_ms() + splice_tolerance_ms &&
           told_ms >= announced_ms(earlier) - splice_tolerance_ms;
  }
  return has_id(later) && later.event_id() == earlier.event_id() && later.type() == earlier.type() &&
         later.segmentation() == earlier.segmentation() &&
         told_ms < earlier.time_ms() - splice_tolerance_ms &&
         told_ms > announced_ms(earlier) + splice_tolerance_ms;
}

void add_splice(std::vector<splice>& pending, const splice& one) {
  const auto same = std::ranges::find_if(pending, [&one](const splice& each) {
    return each.type() == one.type() && may_be_one_event(each, one) &&
           std::abs(each.time_ms() - one.time_ms()) <= splice_tolerance_ms;
  });
  splice added = one;
  if (same != pending.end()) {
    added = *same;
    added.set_duration_ms(one.duration_ms() != 0 ? one.duration_ms() : same->duration_ms());
    added.set_event_id(has_id(one) ? one.event_id() : same->event_id());
    if (added.duration_ms() == same->duration_ms()) {
      *same = added;
      return;
    }
    pending.erase(same);
  } else {
    std::erase_if(pending, [&one](const splice& each) { return withdraws(one, each); });
  }
  if (one.type() != splice::cancellation) {
    pending.insert(
        std::ranges::find_if(pending, [&added](const splice& each) { return comes_before(added, each); }),
        added);
    pending.resize(std::min(pending.size(), max_pending_splices));
  }
}

}  // namespace touchline::media
