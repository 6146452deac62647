// A request that outlasts its handler's call.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "edge/edge_context.h"

namespace touchline::edge {

class kept_request {
 public:
  explicit kept_request(const session_request& from)
      : copy_(from.http),
        reply_(from.reply),
        session_(from.session),
        match_(from.match),
        track_(from.track),
        country_(from.country) {
    for (const http::http_field& field : from.http.fields) {
      fields_.push_back({keep(field.name), keep(field.value)});
    }
    copy_.path = keep(from.http.path);
    copy_.query = keep(from.http.query);
    copy_.body = keep(from.http.body);
    copy_.fields = fields_;
  }
  kept_request(const kept_request&) = delete;
  kept_request& operator=(const kept_request&) = delete;

  [[nodiscard]] session_request get() const { return {copy_, reply_, session_, match_, track_, country_}; }

 private:
  std::string_view keep(std::string_view text) { return texts_.emplace_back(text); }

  std::deque<std::string> texts_;
  std::vector<http::http_field> fields_;
  http::request copy_;
  http::response_handle reply_;
  session_claims session_;
  const feed::match& match_;
  track_id track_;
  country_code country_;
};

}  // namespace touchline::edge
