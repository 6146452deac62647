// An identity provider's public keys, from a JSON Web Key Set (RFC 7517), and the signatures made with them.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::auth {

struct public_key {
  std::string id;         // `kid`, which may be empty
  std::string algorithm;  // RS256 or ES256
  std::shared_ptr<EVP_PKEY> key;

  /// The signature is as a JWT has it (RFC 7518, section 3).
  [[nodiscard]] bool verifies(std::string_view message, std::string_view signature) const;
};

/// Leaves out keys that are for another use or algorithm, are malformed, or are RSA under 2,048 bits. A set
/// may so be left empty. Nothing means that the text is no key set.
std::optional<std::vector<public_key>> parse_key_set(std::string_view text);

}  // namespace touchline::auth
