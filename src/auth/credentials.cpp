#include "auth/credentials.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <boost/endian/arithmetic.hpp>

#include "util/bytes.h"

namespace touchline::auth {
namespace {

using boost::endian::big_uint16_t;
using boost::endian::big_uint24_t;
using boost::endian::big_uint32_t;
using boost::endian::big_uint40_t;
using boost::endian::big_uint48_t;
using boost::endian::big_uint56_t;
using boost::endian::big_uint64_t;
using mac = std::array<unsigned char, crypto_shorthash_siphashx24_BYTES>;

constexpr std::uint8_t receipt_format = 1;
/// A token is `token_fields`, then from format 2 `member_fields`, from format 3 `country_fields`, from format
/// 4 a `joined_field`, from format 5 a `count_field` and that many `range_fields`, any `sponsor_field`s, and
/// the MAC. A token has the lowest format that holds it, which keeps URLs short.
constexpr std::uint8_t token_format = 2;
constexpr std::uint8_t format_with_country = 3;
constexpr std::uint8_t format_with_joined = 4;
constexpr std::uint8_t format_with_claimed = 5;

/// Each kind of credential has its own half of a key, so one can never pass for the other.
enum class key_half : std::uint8_t { token = 0, receipt = crypto_shorthash_siphashx24_KEYBYTES };

// These are unaligned and unpadded: their bytes are the format.
struct session_fields {
  session_fields() = default;
  explicit session_fields(const session_id& id)
      : shard(id.shard), join_epoch(id.join_epoch), random(id.random) {}
  big_uint32_t shard;
  big_uint32_t join_epoch;
  big_uint64_t random;
};

struct token_fields {
  std::uint8_t format = token_format;
  session_fields session;
  big_uint32_t match = 0;
  big_uint16_t nearest_site = 0;
  big_uint48_t first_choice = 0;
};

/// A first choice has no mark. Its picture takes two bits that no language's index reaches, which are 0 in
/// the tokens of releases before 0.8.0.
constexpr int picture_shift = 46;

std::uint64_t choice_field(combination choice) {
  const auto picture = static_cast<std::uint64_t>(std::exchange(choice.picture, {}));
  return picture << picture_shift | choice.packed();
}

combination choice_in_field(std::uint64_t field) {
  combination choice = combination::unpack(field % (std::uint64_t{1} << picture_shift));
  choice.picture = static_cast<picture_choice>(field >> picture_shift);
  return choice;
}

struct member_fields {
  big_uint32_t first_receipt = 0;
  big_uint64_t member = 0;
};

struct country_fields {
  country_code country;
  std::uint8_t is_located = 0;  // as against claimed
};

struct range_fields {
  big_uint40_t first = 0;
  big_uint32_t last = 0;
};

using count_field = big_uint24_t;
using joined_field = big_uint48_t;
using sponsor_field = big_uint48_t;

struct receipt_fields {
  std::uint8_t format = receipt_format;
  big_uint32_t segment = 0;
  big_uint16_t sponsor = 0;
  big_uint56_t preference_version = 0;
};

/// What a receipt's MAC covers. The session is not sent, since the URL names it.
struct bound_receipt {
  session_fields session;
  receipt_fields receipt;
};

struct signed_receipt {
  receipt_fields fields;
  mac signature{};
};

/// What a reservation's MAC covers. It shares a key with receipts, and differs from them in length.
struct bound_reservation {
  session_fields session;
  big_uint64_t choice = 0;
  big_uint64_t version = 0;
};

struct signed_reservation {
  big_uint64_t version = 0;
  mac signature{};
};

static_assert(sizeof(bound_reservation) != sizeof(bound_receipt));
static_assert(8 * sizeof(sponsor_field) == sponsor_filter::hash_bits);
static_assert((sizeof(token_fields) + sizeof(mac)) % 3 == 0 && sizeof(member_fields) % 3 == 0 &&
                  sizeof(country_fields) % 3 == 0 && sizeof(sponsor_field) % 3 == 0 &&
                  sizeof(range_fields) % 3 == 0 && sizeof(signed_receipt) % 3 == 0,
              "whole base64 groups, so that there is one spelling");

template <class Fields>
std::string_view bytes_of(const Fields& fields) {
  return {reinterpret_cast<const char*>(&fields), sizeof fields};
}

/// Removes them from the front of `bytes`. They are all zero past its end.
template <class Fields>
Fields take(std::string_view& bytes) {
  Fields fields{};
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&fields), sizeof fields));
  return fields;
}

mac sign(std::string_view bytes, const std::string& key, key_half half) {
  mac signature{};
  crypto_shorthash_siphashx24(signature.data(), reinterpret_cast<const unsigned char*>(bytes.data()),
                              bytes.size(),
                              reinterpret_cast<const unsigned char*>(&key[static_cast<std::size_t>(half)]));
  return signature;
}

bool is_signed(std::string_view bytes, const mac& signature, const std::vector<std::string>& keys,
               key_half half) {
  return std::ranges::any_of(keys, [&](const std::string& key) {
    return crypto_verify_16(sign(bytes, key, half).data(), signature.data()) == 0;
  });
}

/// Empty unless the text is whole groups of base64url, and nothing else.
std::string decode(std::string_view text) {
  std::string bytes = util::from_base64url(text).value_or("");
  bytes.resize(4 * bytes.size() == 3 * text.size() ? bytes.size() : 0);
  return bytes;
}

}  // namespace

std::optional<session_id> session_named_in(std::string_view token) {
  constexpr std::size_t groups = (offsetof(token_fields, match) + 2) / 3;
  const std::string bytes = decode(token.substr(0, 4 * groups));
  if (bytes.size() != 3 * groups) {
    return std::nullopt;
  }
  std::string_view rest = bytes;
  const session_fields named = take<token_fields>(rest).session;
  return session_id{named.shard, named.join_epoch, named.random};
}

std::string credentials::token_for(const session_claims& session) const {
  const country_fields where =
      session.located.known() ? country_fields{session.located, 1} : country_fields{session.country};
  const std::uint8_t format = std::max({where.country.known() ? format_with_country : token_format,
                                        session.joined != 0 ? format_with_joined : token_format,
                                        session.claimed.empty() ? token_format : format_with_claimed});
  std::string bytes(bytes_of(token_fields{format, session_fields(session.session), session.match,
                                          static_cast<std::uint16_t>(session.nearest_site),
                                          choice_field(session.first_choice)}));
  bytes += bytes_of(member_fields{session.first_receipt, session.member});
  if (format >= format_with_country) {
    bytes += bytes_of(where);
  }
  if (format >= format_with_joined) {
    bytes += bytes_of(joined_field(session.joined));
  }
  if (format >= format_with_claimed) {
    bytes += bytes_of(count_field(session.claimed.size()));
    for (const segment_range& each : session.claimed) {
      bytes += bytes_of(range_fields{each.first, each.last});
    }
  }
  for (const std::uint64_t hash : session.sponsors.name_hashes) {
    bytes += bytes_of(sponsor_field(hash));
  }
  bytes += bytes_of(sign(bytes, keys_.front(), key_half::token));
  return util::to_base64url(bytes);
}

std::optional<session_claims> credentials::read_token(std::string_view token) const {
  const std::string bytes = decode(token);
  if (bytes.size() < sizeof(token_fields) + sizeof(mac)) {
    return std::nullopt;
  }
  std::string_view body = std::string_view(bytes).substr(0, bytes.size() - sizeof(mac));
  std::string_view signature = std::string_view(bytes).substr(body.size());
  if (!is_signed(body, take<mac>(signature), keys_, key_half::token)) {
    return std::nullopt;
  }
  const auto fields = take<token_fields>(body);
  if (fields.format > format_with_claimed) {
    return std::nullopt;
  }
  const auto of_member = take<member_fields>(body);
  session_claims claims{.session = {fields.session.shard, fields.session.join_epoch, fields.session.random},
                        .match = fields.match,
                        .nearest_site = fields.nearest_site,
                        .first_choice = choice_in_field(fields.first_choice),
                        .first_receipt = of_member.first_receipt,
                        .member = of_member.member};
  if (fields.format >= format_with_country) {
    const auto where = take<country_fields>(body);
    (where.is_located != 0 ? claims.located : claims.country) = where.country;
  }
  if (fields.format >= format_with_joined) {
    claims.joined = static_cast<segment_number>(take<joined_field>(body));
  }
  if (fields.format >= format_with_claimed) {
    for (std::uint32_t left = take<count_field>(body); left > 0 && !body.empty(); --left) {
      const auto range = take<range_fields>(body);
      claims.claimed.push_back({static_cast<segment_number>(range.first), range.last});
    }
  }
  while (!body.empty()) {
    claims.sponsors.name_hashes.push_back(take<sponsor_field>(body));
  }
  return claims;
}

void credentials::append_receipt(std::string& out, const session_id& session, const impression& seen) const {
  const receipt_fields fields{receipt_format, seen.segment, seen.sponsor, seen.version};
  const mac signature =
      sign(bytes_of(bound_receipt{session_fields(session), fields}), keys_.front(), key_half::receipt);
  out += util::to_base64url(bytes_of(signed_receipt{fields, signature}));
}

std::optional<impression> credentials::read_receipt(const session_id& session,
                                                    std::string_view receipt) const {
  const std::string bytes = decode(receipt);
  if (bytes.size() != sizeof(signed_receipt)) {
    return std::nullopt;
  }
  std::string_view rest = bytes;
  const auto [fields, signature] = take<signed_receipt>(rest);
  if (fields.format != receipt_format || !is_signed(bytes_of(bound_receipt{session_fields(session), fields}),
                                                    signature, keys_, key_half::receipt)) {
    return std::nullopt;
  }
  return impression{fields.segment, fields.sponsor, fields.preference_version};
}

std::string credentials::reservation_for(const session_id& session, combination choice,
                                         std::uint64_t version) const {
  const bound_reservation bound{session_fields(session), choice.packed(), version};
  return util::to_base64url(
      bytes_of(signed_reservation{version, sign(bytes_of(bound), keys_.front(), key_half::receipt)}));
}

std::optional<std::uint64_t> credentials::read_reservation(const session_id& session, combination choice,
                                                           std::string_view reservation) const {
  const std::string bytes = decode(reservation);
  std::string_view rest = bytes;
  const auto [version, signature] = take<signed_reservation>(rest);
  const bound_reservation bound{session_fields(session), choice.packed(), version};
  return is_signed(bytes_of(bound), signature, keys_, key_half::receipt)
             ? std::optional<std::uint64_t>(version)
             : std::nullopt;
}

}  // namespace touchline::auth
