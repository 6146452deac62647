#include "http/shared_text.h"

#define ZLIB_CONST
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <new>

#include "util/assert.h"

namespace touchline::http {
namespace {

using namespace std::string_view_literals;

/// RFC 1952, 2.3: deflate, with no name or date.
constexpr auto gzip_header = "\x1f\x8b\x08\0\0\0\0\0\0\xff"sv;
constexpr auto empty_last_block = "\x03\0"sv;
/// What a flush can add to deflateBound().
constexpr std::size_t flush_bytes = 8;

void append_little_endian(std::string& out, std::uint64_t value) {
  for (const int shift : {0, 8, 16, 24}) {
    out += static_cast<char>(value >> shift);
  }
}

}  // namespace

bool accepts_gzip(const request& asked) {
  const std::string_view field = asked.header("Accept-Encoding");
  bool accepts_any = false;
  for (const absl::string_view item : absl::StrSplit(absl::string_view(field.data(), field.size()), ',')) {
    const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(item, ';');
    const absl::string_view coding = absl::StripAsciiWhitespace(parts.first);
    const bool weighs =
        parts.second.empty() || parts.second.find_first_of("123456789") != absl::string_view::npos;
    if (absl::EqualsIgnoreCase(coding, "gzip")) {
      return weighs;
    }
    accepts_any = accepts_any || (coding == "*" && weighs);
  }
  return accepts_any;
}

void shared_text::compress() {
  z_stream deflater{.next_in = reinterpret_cast<const Bytef*>(plain_->data()),
                    .avail_in = static_cast<uInt>(plain_->size())};
  // With tables of the usual size, clearing them takes longer than compressing a short text.
  const int window_bits = std::clamp(static_cast<int>(std::bit_width(plain_->size())), 9, MAX_WBITS);
  if (deflateInit2(&deflater, Z_DEFAULT_COMPRESSION, Z_DEFLATED, -window_bits, window_bits - 7,
                   Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<z_stream, decltype(&deflateEnd)> cleanup(&deflater, deflateEnd);
  deflated_.resize(deflateBound(&deflater, plain_->size()) + flush_bytes);
  deflater.next_out = reinterpret_cast<Bytef*>(deflated_.data());
  deflater.avail_out = static_cast<uInt>(deflated_.size());
  const int result = deflate(&deflater, Z_SYNC_FLUSH);
  TOUCHLINE_ASSERT(result == Z_OK && deflater.avail_out > 0);
  deflated_.resize(deflater.total_out);
  crc_ = crc32_z(0, reinterpret_cast<const Bytef*>(plain_->data()), plain_->size());
}

std::string shared_text::gzip_of(std::span<shared_text* const> pieces) {
  std::string out(gzip_header);
  std::uint64_t crc = 0;
  std::size_t size = 0;
  for (shared_text* piece : pieces) {
    if (piece->deflated_.empty()) {
      piece->compress();
    }
    out += piece->deflated_;
    crc = size == 0 ? piece->crc_
                    : crc32_combine(crc, piece->crc_, static_cast<z_off_t>(piece->plain_->size()));
    size += piece->plain_->size();
  }
  out += empty_last_block;
  append_little_endian(out, crc);
  append_little_endian(out, size);
  return out;
}

void shared_text::send(std::span<shared_text* const> pieces, const response_handle& reply, response head,
                       bool gzip) {
  const std::string headers =
      fmt::format("{}Vary: Accept-Encoding\r\n{}", head.headers, gzip ? "Content-Encoding: gzip\r\n" : "");
  const std::string compressed = gzip ? gzip_of(pieces) : "";
  std::vector<shared_bytes> plain;
  if (!gzip && pieces.size() == 1) {
    head.tail = pieces.front()->plain_;
  } else if (!gzip) {
    std::ranges::transform(pieces, std::back_inserter(plain), &shared_text::plain_);
  }
  head.headers = headers;
  head.body = compressed;
  head.chain = plain;
  reply.respond(head);
}

void shared_text::send(const response_handle& reply, response head, bool gzip) {
  send(std::array{this}, reply, std::move(head), gzip);
}

}  // namespace touchline::http
