#include "model/session_text.h"

#include <fmt/format.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "util/bytes.h"

namespace touchline {

std::string session_text(const session_id& session) {
  std::array<unsigned char, 16> bytes{};
  boost::endian::store_big_u32(bytes.data(), session.shard);
  boost::endian::store_big_u32(&bytes[4], session.join_epoch);
  boost::endian::store_big_u64(&bytes[8], session.random);
  return util::to_hex({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::optional<session_id> parse_session(std::string_view text) {
  const auto bytes = util::from_hex(text);
  if (!bytes || bytes->size() != 16) {
    return std::nullopt;
  }
  const auto* data = reinterpret_cast<const unsigned char*>(bytes->data());
  return session_id{boost::endian::load_big_u32(data), boost::endian::load_big_u32(data + 4),
                    boost::endian::load_big_u64(data + 8)};
}

std::string member_text(member_id member) {
  return member == 0 ? "" : fmt::format("{:016x}", member);
}

std::optional<member_id> parse_member(std::string_view text) {
  const std::string bytes = util::from_hex(text).value_or("");
  const member_id id = bytes.size() == sizeof(member_id)
                           ? boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()))
                           : 0;
  return id % 2 == 1 ? std::optional(id) : std::nullopt;  // as every member's is
}

}  // namespace touchline
