#include "sessions/model/record_codec.h"

#include <array>
#include <limits>

namespace touchline::sessions {
namespace {

using output = google::protobuf::io::CodedOutputStream;
using scratch = std::array<std::uint8_t, 48>;

void append_used(std::string& out, const scratch& bytes, const std::uint8_t* end) {
  out.append(reinterpret_cast<const char*>(bytes.data()), static_cast<std::size_t>(end - bytes.data()));
}

}  // namespace

void pack(std::string& out, const session_key& key, const preferences& chosen, std::span<const run> runs) {
  scratch bytes;
  std::uint8_t* end = output::WriteLittleEndian64ToArray(key.low, bytes.data());
  end = output::WriteLittleEndian32ToArray(key.high, end);
  end = output::WriteVarint64ToArray(chosen.version, end);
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

record_reader::record_reader(std::string_view packed)
    : input_(reinterpret_cast<const std::uint8_t*>(packed.data()), static_cast<int>(packed.size())) {}

bool record_reader::next() {
  std::uint32_t runs = 0;
  if (!input_.ReadLittleEndian64(&key_.low) || !input_.ReadLittleEndian32(&key_.high) ||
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

bool record_reader::read_preferences() {
  std::uint64_t choice = 0;
  if (!input_.ReadVarint64(&value_.chosen.version) ||
      (value_.chosen.version != 0 && !input_.ReadVarint64(&choice))) {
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
