// How a viewer gets video from the CDN. web/cdn.js is the same for browsers.
#include <boost/endian/conversion.hpp>

#include "player/stored_response.h"
#include "player/viewer.h"

namespace touchline::player {
namespace {

/// A CDN that is silent for this long has failed, and there is still time to ask the edge.
constexpr millis cdn_silence_ms = 1200;
constexpr millis timeout_ms = 10'000;
/// Between tries, while the edge has no room either.
constexpr millis retry_ms = 1000;
constexpr millis avoid_cdn_ms = 30'000;

std::size_t first_box_bytes(std::string_view bytes) {
  return bytes.size() < sizeof(std::uint32_t)
             ? bytes.size()
             : std::min<std::size_t>(
                   boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data())),
                   bytes.size());
}

}  // namespace

std::string_view viewer::cdn_parameter() const {
  if (!has_cdn_ || kind_ == player_kind::released) {
    return "";
  }
  return group_.loop().now_ms() < avoids_cdn_until_ms_ ? "&cdn=failed" : "&cdn=1";
}

void viewer::fetch_from_cdn(std::string_view url, const http::client_response& from_edge) {
  const http::url_parts parts = http::split_url(url);
  if (!cdn_ || !cdn_->is_open() || cdn_->origin() != parts.origin) {
    cdn_ = open_connection(parts.origin);
  }
  cdn_->send({.target = parts.target, .timeout_ms = timeout_ms},
             [this, whole = std::make_shared<stored_response>(from_edge)](const http::client_response& got) {
               timer_.stop();
               if (got.status != 200) {
                 cdn_failed(got.status);
                 return;
               }
               avoids_cdn_until_ms_ = 0;
               // The viewer's own overlay box replaces the plain one.
               const bool has_overlay = first_box_bytes(whole->body) < whole->body.size();
               whole->body += got.body.substr(has_overlay ? first_box_bytes(got.body) : 0);
               whole->pass_to([this](const http::client_response& joined) { take_answer(joined, true); });
             });
  timer_.once(cdn_silence_ms, [this] {
    if (cdn_->first_input_ms() == 0) {
      cdn_failed(0);
    }
  });
}

void viewer::cdn_failed(int status) {
  const millis now_ms = group_.loop().now_ms();
  cdn_.reset();
  observer_.cdn_failed(status);
  request_after(std::exchange(avoids_cdn_until_ms_, now_ms + avoid_cdn_ms) > now_ms ? retry_ms : 0);
}

}  // namespace touchline::player
