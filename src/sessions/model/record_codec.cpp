#include "sessions/model/record_codec.h"

#include <array>
#include <limits>

namespace touchline::sessions {
namespace {

using output = google::protobuf::io::CodedOutputStream;
using scratch = std::array<std::uint8_t, 48>;

constexpr std::uint64_t control_marker = std::uint64_t{1} << 53;

void append_used(std::string& out, const scratch& bytes, const std::uint8_t* end) {
  out.append(reinterpret_cast<const char*>(bytes.data()), static_cast<std::size_t>(end - bytes.data()));
}

void pack_key(std::string& out, const session_key& key) {
  scratch bytes;
  std::uint8_t* end = output::WriteLittleEndian64ToArray(key.low, bytes.data());
  append_used(out, bytes, output::WriteLittleEndian32ToArray(key.high, end));
}

void pack_control(std::string& out, const session_control& control) {
  const std::string encoded = encode(control);
  scratch bytes;
  std::uint8_t* end = output::WriteVarint64ToArray(control_marker, bytes.data());
  append_used(out, bytes, output::WriteVarint64ToArray(encoded.size(), end));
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
    pack_control(out, *whole.control);
  }
  pack_body(out, whole.chosen, whole.runs);
}

record_reader::record_reader(std::string_view packed)
    : input_(reinterpret_cast<const std::uint8_t*>(packed.data()), static_cast<int>(packed.size())) {}

bool record_reader::next() {
  std::uint32_t runs = 0;
  if (!input_.ReadLittleEndian64(&key_.low) || !input_.ReadLittleEndian32(&key_.high) || !read_control() ||
      !read_preferences() || !input_.ReadVarint32(&runs)) {
    return false;
  }
  value_.runs.resize(0);  // clear() would free the memory
  for (std::uint64_t from = 0; runs > 0; --runs) {
    if (!read_run(from)) {
      return false;
    }
  }
  return true;
}

/// Also reads the version, which is how a record without control shows.
bool record_reader::read_control() {
  value_.control = {};
  std::uint64_t& version = value_.chosen.version;
  if (!input_.ReadVarint64(&version)) {
    return false;
  }
  if (version != control_marker) {
    return true;
  }
  int length = 0;
  std::string encoded;
  session_control control;
  if (!input_.ReadVarintSizeAsInt(&length) || !input_.ReadString(&encoded, length) ||
      !decode(encoded, control)) {
    return false;
  }
  value_.control = control_ref(std::move(control));
  return input_.ReadVarint64(&version);
}

bool record_reader::read_preferences() {
  std::uint64_t choice = 0;
  const std::uint64_t version = value_.chosen.version;
  if (version >= control_marker || (version != 0 && !input_.ReadVarint64(&choice))) {
    return false;
  }
  value_.chosen.choice = combination::unpack(choice);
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
