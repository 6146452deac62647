// A request that outlasts its handler's call.
#pragma once

#include "edge/edge_context.h"
#include "http/request_copy.h"

namespace touchline::edge {

class kept_request {
 public:
  explicit kept_request(const session_request& from)
      : copy_(from.http),
        reply_(from.reply),
        session_(from.session),
        match_(from.match),
        track_(from.track),
        country_(from.country) {}

  [[nodiscard]] session_request get() const {
    return {copy_.get(), reply_, session_, match_, track_, country_};
  }

 private:
  http::request_copy copy_;
  http::response_handle reply_;
  session_claims session_;
  const feed::match& match_;
  track_id track_;
  country_code country_;
};

}  // namespace touchline::edge
