#include "auth/credentials.h"

#include <sodium.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <stdexcept>

#include "util/bytes.h"

namespace touchline::auth {
namespace {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;
using boost::endian::big_uint48_t;
using boost::endian::big_uint56_t;
using boost::endian::big_uint64_t;
using mac = std::array<unsigned char, crypto_shorthash_siphashx24_BYTES>;

constexpr std::uint8_t format = 1;
constexpr std::size_t key_bytes = crypto_shorthash_siphashx24_KEYBYTES;
// Each kind of credential has its own half of the key, so one can never pass for the other.
constexpr std::size_t token_key_at = 0;
constexpr std::size_t receipt_key_at = key_bytes;

// These are unaligned and unpadded: their bytes are the format.
struct session_fields {
  explicit session_fields(const session_id& id = {})
      : shard(id.shard), random_high(id.random_high), random_low(id.random_low) {}
  big_uint32_t shard;
  big_uint32_t random_high;
  big_uint64_t random_low;
};

struct token_fields {
  std::uint8_t version = format;
  session_fields session;
  big_uint32_t match = 0;
  big_uint16_t nearest_site = 0;
  big_uint48_t first_choice = 0;
};

struct receipt_fields {
  std::uint8_t version = format;
  big_uint32_t segment = 0;
  big_uint16_t sponsor = 0;
  big_uint56_t preference_version = 0;
};

/// What a receipt's MAC covers. The session is not sent, since the URL names it.
struct bound_receipt {
  session_fields session;
  receipt_fields receipt;
};

template <class Fields>
struct sealed {
  Fields fields;
  mac signature{};
};

template <class Fields>
mac sign(const Fields& fields, const std::string& key, std::size_t key_at) {
  mac signature{};
  crypto_shorthash_siphashx24(signature.data(), reinterpret_cast<const unsigned char*>(&fields),
                              sizeof fields, reinterpret_cast<const unsigned char*>(&key[key_at]));
  return signature;
}

bool same(const mac& a, const mac& b) {
  return crypto_verify_16(a.data(), b.data()) == 0;
}

template <class Fields>
std::string encode(const sealed<Fields>& value) {
  return util::to_base64url({reinterpret_cast<const char*>(&value), sizeof value});
}

template <class Fields>
std::optional<sealed<Fields>> decode(std::string_view text) {
  static_assert(sizeof(sealed<Fields>) % 3 == 0, "whole base64 groups, so that there is one spelling");
  sealed<Fields> value;
  const auto bytes = text.size() == sizeof value / 3 * 4 ? util::from_base64url(text) : std::nullopt;
  if (!bytes || bytes->size() != sizeof value) {
    return std::nullopt;
  }
  std::memcpy(static_cast<void*>(&value), bytes->data(), sizeof value);
  return value.fields.version == format ? std::optional(value) : std::nullopt;
}

}  // namespace

credentials::credentials(std::string key) : key_(std::move(key)) {
  if (key_.size() != 2 * key_bytes) {
    throw std::invalid_argument("the session key must be 32 bytes");
  }
}

std::string credentials::token_for(const session_claims& session) const {
  const token_fields fields{format, session_fields(session.session), session.match,
                            static_cast<std::uint16_t>(session.nearest_site), session.first_choice.packed()};
  return encode(sealed<token_fields>{fields, sign(fields, key_, token_key_at)});
}

std::optional<session_claims> credentials::read_token(std::string_view token) const {
  const auto read = decode<token_fields>(token);
  if (!read || !same(read->signature, sign(read->fields, key_, token_key_at))) {
    return std::nullopt;
  }
  const token_fields& fields = read->fields;
  return session_claims{{fields.session.shard, fields.session.random_high, fields.session.random_low},
                        fields.match,
                        fields.nearest_site,
                        combination::unpack(fields.first_choice)};
}

void credentials::append_receipt(std::string& out, const session_id& session,
                                 const sessions::impression& seen) const {
  const receipt_fields fields{format, seen.segment, seen.sponsor, seen.version};
  out += encode(sealed<receipt_fields>{
      fields, sign(bound_receipt{session_fields(session), fields}, key_, receipt_key_at)});
}

std::optional<sessions::impression> credentials::read_receipt(const session_id& session,
                                                              std::string_view receipt) const {
  const auto read = decode<receipt_fields>(receipt);
  if (!read || !same(read->signature,
                     sign(bound_receipt{session_fields(session), read->fields}, key_, receipt_key_at))) {
    return std::nullopt;
  }
  return sessions::impression{read->fields.segment, read->fields.sponsor, read->fields.preference_version};
}

}  // namespace touchline::auth
