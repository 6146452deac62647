#include "http/content_coding.h"

#define ZLIB_CONST
#include <zlib.h>

#include <array>
#include <memory>
#include <new>

#include "http/http_fields.h"

namespace touchline::http {
namespace {

constexpr int gzip_or_zlib_header = MAX_WBITS + 32;
constexpr std::size_t step_bytes = std::size_t{64} << 10;

}  // namespace

content_coding coding_named(std::string_view field_value) {
  if (field_value.empty() || same_ignoring_case(field_value, "identity")) {
    return content_coding::identity;
  }
  for (const std::string_view name : {"gzip", "x-gzip", "deflate"}) {
    if (same_ignoring_case(field_value, name)) {
      return content_coding::zlib;
    }
  }
  return content_coding::unsupported;
}

std::optional<refusal> decompress(std::string_view compressed, std::size_t max_bytes, std::string& into) {
  z_stream inflater{.next_in = reinterpret_cast<const Bytef*>(compressed.data()),
                    .avail_in = static_cast<uInt>(compressed.size())};
  if (inflateInit2(&inflater, gzip_or_zlib_header) != Z_OK) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> cleanup(&inflater, inflateEnd);
  std::array<char, step_bytes> output;  // NOLINT(*-member-init): zlib fills it
  int result = Z_OK;
  while (result == Z_OK && into.size() <= max_bytes) {
    inflater.next_out = reinterpret_cast<Bytef*>(output.data());
    inflater.avail_out = output.size();
    result = inflate(&inflater, Z_NO_FLUSH);
    into.append(output.data(), output.size() - inflater.avail_out);
    if (result == Z_STREAM_END && inflater.avail_in > 0) {
      result = inflateReset(&inflater);  // gzip files may be joined end to end
    }
  }
  if (into.size() > max_bytes) {
    return refusal::body_too_large;
  }
  return result == Z_STREAM_END ? std::nullopt : std::optional(refusal::corrupt_encoding);
}

}  // namespace touchline::http
