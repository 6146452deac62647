// Bytes to text and back, random bytes, and hashes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace touchline::util {

std::string to_hex(std::string_view bytes);
std::optional<std::string> from_hex(std::string_view text);
/// Without padding.
std::string to_base64url(std::string_view bytes);
std::optional<std::string> from_base64url(std::string_view text);
/// For one part of a URL.
std::string percent_encoded(std::string_view text);

/// From the operating system's generator: fit for keys.
std::string random_bytes(std::size_t count);
std::uint64_t random_u64();

/// Both give 32 bytes.
std::string sha256(std::string_view bytes);
std::string hmac_sha256(std::string_view key, std::string_view bytes);
/// Takes the same time wherever the two differ.
bool same_secret(std::string_view a, std::string_view b);

/// The same on every machine and in every release, so nodes can agree by it. Not for secrets.
std::uint64_t stable_hash(std::uint64_t key, std::uint64_t salt);
std::uint64_t stable_hash(std::string_view bytes, std::uint64_t salt = 0);

}  // namespace touchline::util
