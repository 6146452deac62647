// What the servers that `touchline rehearse --peer` measures have in common: they take the publisher's
// requests as an origin does, and their viewers name a combination in the path.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "http/http_client.h"
#include "http/http_server.h"
#include "overlay/compositor.h"

namespace touchline::bench {

constexpr std::string_view peer_prefix = "/v1/peer/";

struct peer_request {
  combination choice;
  std::uint64_t number = 0;
};

/// /v1/peer/MATCH/LANGUAGE/STATS/SPONSOR/N.m4s
std::optional<peer_request> parse_peer_path(std::string_view path, const model::match_info& match);

struct peer_segment {
  model::seal sealed;
  int part = 0;                 // from 1; 0 is the whole segment, which follows its last part
  millis first_arrived_ms = 0;  // at the process that the publisher calls
  std::shared_ptr<overlay::compositor> composer;
};

class peer_feed {
 public:
  static constexpr std::size_t max_segment_bytes = std::size_t{8} << 20;

  /// The catalogue and each segment are passed on to the URLs.
  peer_feed(io::loop& loop, std::vector<std::string> forward_to,
            std::function<void(peer_segment)> on_segment);

  void take(const http::request& request, http::response_handle reply);
  /// For http_server::on_head. It takes an upload in parts as they come, and does not pass it on.
  std::shared_ptr<http::body_sink> take_parts(const http::request& request, http::response_handle reply);
  [[nodiscard]] const model::match_info& match() const { return match_; }

 private:
  class part_sink;

  void put_segment(std::uint64_t number, const http::request& request);
  struct upload {
    std::string path;
    std::string headers;
    std::string body;
    millis give_up_ms = 0;
  };

  void forward(const http::request& request, std::string_view headers);
  /// A host that lacked one segment would hold its viewers' requests for ever, so it is sent until it is
  /// taken.
  void send(const std::string& origin, const std::shared_ptr<const upload>& passed);

  io::loop& loop_;
  std::vector<std::string> forward_to_;
  std::function<void(peer_segment)> on_segment_;
  http::http_client others_;
  model::match_info match_;
};

}  // namespace touchline::bench
