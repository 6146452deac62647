#include "sessions/model/record_codec.h"

#include <array>
#include <limits>

#include "sessions/model/segment_ranges.h"
#include "util/assert.h"

namespace touchline::sessions {
namespace {

using output = google::protobuf::io::CodedOutputStream;
using scratch = std::array<std::uint8_t, 48>;

constexpr std::uint64_t control_marker = std::uint64_t{1} << 53;
constexpr std::uint64_t member_marker = control_marker + 1;
constexpr std::uint64_t member_with_claims_marker = control_marker + 2;

void append_used(std::string& out, const scratch& bytes, const std::uint8_t* end) {
  out.append(reinterpret_cast<const char*>(bytes.data()), static_cast<std::size_t>(end - bytes.data()));
}

void pack_key(std::string& out, const session_key& key) {
  scratch bytes;
  std::uint8_t* end = output::WriteLittleEndian64ToArray(key.low, bytes.data());
  append_used(out, bytes, output::WriteLittleEndian32ToArray(key.high, end));
}

void pack_numbers(std::string& out, std::initializer_list<std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    scratch bytes;
    append_used(out, bytes, output::WriteVarint64ToArray(number, bytes.data()));
  }
}

void pack_list(std::string& out, std::span<const member_session> sessions) {
  pack_numbers(out, {sessions.size()});
  for (const member_session& each : sessions) {
    pack_numbers(out, {each.joined_segment, each.stamp().packed(), each.session.shard});
    pack_key(out, session_key::of(each.session));
  }
}

void pack_message(std::string& out, std::string_view encoded) {
  pack_numbers(out, {control_marker, encoded.size()});
  out += encoded;
}

void pack_body(std::string& out, const preferences& chosen, std::span<const run> runs) {
  scratch bytes;
  std::uint8_t* end = output::WriteVarint64ToArray(chosen.version, bytes.data());
  if (chosen.version != 0) {
    end = output::WriteVarint64ToArray(chosen.choice.packed(), end);
  }
  append_used(out, bytes, output::WriteVarint64ToArray(runs.size(), end));

  segment_number from = 0;
  for (const run& each : runs) {
    TOUCHLINE_ASSERT(from <= each.first && each.first <= each.last);
    end = output::WriteVarint32ToArray(each.first - from, bytes.data());
    end = output::WriteVarint32ToArray(each.last - each.first, end);
    end = output::WriteVarint64ToArray(each.version ^ chosen.version, end);
    append_used(out, bytes, output::WriteVarint32ToArray(each.sponsor, end));
    from = each.last + 1;
  }
}

}  // namespace

void pack(std::string& out, const session_key& key, const preferences& chosen, std::span<const run> runs) {
  pack_key(out, key);
  pack_body(out, chosen, runs);
}

void pack(std::string& out, const session_key& key, const record& whole) {
  pack_key(out, key);
  if (!whole.control.empty()) {
    pack_message(out, encode(*whole.control));
  }
  pack_body(out, whole.chosen, whole.runs);
}

void pack_member(std::string& out, const session_key& key, const member_sessions& added,
                 std::span<const member_session> removed) {
  pack_key(out, key);
  pack_numbers(out, {added.claimed.empty() ? member_marker : member_with_claims_marker, added.erased.packed(),
                     added.first_unclaimed});
  pack_list(out, added.open);
  pack_list(out, removed);
  if (!added.claimed.empty()) {
    pack_numbers(out, {added.claimed.size()});
    for (const segment_range& each : added.claimed) {
      pack_numbers(out, {each.first, each.last});
    }
  }
}

void pack_mark(std::string& out, const partition_mark& mark) {
  pack_key(out, key_of(mark));
  if (const std::string encoded = encode(mark); !encoded.empty()) {
    pack_message(out, encoded);
  }
  pack_body(out, {}, {});
}

record_reader::record_reader(std::string_view packed)
    : input_(reinterpret_cast<const std::uint8_t*>(packed.data()), static_cast<int>(packed.size())) {}

bool record_reader::next() {
  value_.chosen = {};
  value_.runs.resize(0);  // clear() would free the memory
  value_.control = {};
  member_.reset();
  mark_.reset();
  std::uint64_t marker_or_version = 0;
  if (!read_key(key_) || !input_.ReadVarint64(&marker_or_version)) {
    return false;
  }
  if (marker_or_version == member_marker || marker_or_version == member_with_claims_marker) {
    return read_member(marker_or_version == member_with_claims_marker);
  }
  std::string message;
  if (marker_or_version == control_marker &&
      !(read_message(message) && input_.ReadVarint64(&marker_or_version))) {
    return false;
  }
  if (!read_session(marker_or_version)) {
    return false;
  }
  if (key_.is_reserved() && value_.empty()) {
    mark_ = decode_mark(key_, message);
  }
  return mark_ || message.empty() || take_control(message);
}

bool record_reader::read_key(session_key& key) {
  return input_.ReadLittleEndian64(&key.low) && input_.ReadLittleEndian32(&key.high);
}

bool record_reader::read_member(bool has_claims) {
  member_update& update = member_.emplace();
  std::uint64_t erased = 0;
  const bool whole = input_.ReadVarint64(&erased) && input_.ReadVarint32(&update.added.first_unclaimed) &&
                     read_list(update.added.open) && read_list(update.removed);
  update.added.erased = member_stamp::unpack(erased);
  return whole && (!has_claims || read_ranges(update.added.claimed));
}

bool record_reader::read_ranges(segment_ranges& ranges) {
  std::uint32_t count = 0;
  if (!input_.ReadVarint32(&count)) {
    return false;
  }
  segment_ranges given;
  for (; count > 0; --count) {
    segment_range& each = given.emplace_back();
    if (!input_.ReadVarint32(&each.first) || !input_.ReadVarint32(&each.last) || each.last < each.first) {
      return false;
    }
  }
  add_ranges(ranges, given);
  return true;
}

bool record_reader::read_list(member_session_list& sessions) {
  std::uint32_t count = 0;
  if (!input_.ReadVarint32(&count)) {
    return false;
  }
  for (; count > 0; --count) {
    segment_number joined_segment = 0;
    std::uint64_t stamp = 0;
    shard_id shard = 0;
    session_key key;
    if (!input_.ReadVarint32(&joined_segment) || !input_.ReadVarint64(&stamp) ||
        !input_.ReadVarint32(&shard) || !read_key(key)) {
      return false;
    }
    const member_stamp joined = member_stamp::unpack(stamp);
    sessions.push_back({joined_segment, joined.time_ms, {shard, key.high, key.low}, joined.generation});
  }
  return true;
}

bool record_reader::read_session(std::uint64_t version) {
  std::uint64_t choice = 0;
  std::uint32_t runs = 0;
  if (version >= control_marker || (version != 0 && !input_.ReadVarint64(&choice)) ||
      !input_.ReadVarint32(&runs)) {
    return false;
  }
  value_.chosen = {version, combination::unpack(choice)};
  for (std::uint64_t from = 0; runs > 0; --runs) {
    if (!read_run(from)) {
      return false;
    }
  }
  return true;
}

bool record_reader::read_message(std::string& encoded) {
  int length = 0;
  return input_.ReadVarintSizeAsInt(&length) && input_.ReadString(&encoded, length);
}

bool record_reader::take_control(std::string_view encoded) {
  session_control control;
  if (!decode(encoded, control)) {
    return false;
  }
  value_.control = control_ref(std::move(control));
  return true;
}

bool record_reader::read_run(std::uint64_t& from) {
  std::uint32_t gap = 0;
  std::uint32_t extent = 0;
  std::uint64_t version = 0;
  std::uint32_t sponsor = 0;
  if (!input_.ReadVarint32(&gap) || !input_.ReadVarint32(&extent) || !input_.ReadVarint64(&version) ||
      !input_.ReadVarint32(&sponsor) || from + gap + extent > std::numeric_limits<segment_number>::max()) {
    return false;
  }
  const auto first = static_cast<segment_number>(from + gap);
  append(value_.runs,
         {first, first + extent, version ^ value_.chosen.version, static_cast<std::uint16_t>(sponsor)});
  from += std::uint64_t{gap} + extent + 1;
  return true;
}

}  // namespace touchline::sessions
