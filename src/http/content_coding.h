// Undoes a request's Content-Encoding, so that no handler takes compressed bytes for the content.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "http/refusal.h"

namespace touchline::http {

enum class content_coding : std::uint8_t { identity, zlib, unsupported };

/// `zlib` stands for gzip and deflate, which zlib tells apart.
content_coding coding_named(std::string_view field_value);

/// Stops as soon as the output passes `max_bytes`. Nothing is returned on success.
std::optional<refusal> decompress(std::string_view compressed, std::size_t max_bytes, std::string& into);

}  // namespace touchline::http
