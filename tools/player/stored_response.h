#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "http/http_client.h"

namespace touchline::player {

/// An answer that owns its bytes.
struct stored_response {
  explicit stored_response(const http::client_response& response)
      : status(response.status), error(response.error), body(response.body) {
    for (const http::http_field& field : response.fields) {
      fields.emplace_back(field.name, field.value);
    }
  }

  void pass_to(const http::http_connection::callback& done) const {
    std::vector<http::http_field> views(fields.size());
    std::ranges::transform(fields, views.begin(),
                           [](const auto& field) { return http::http_field{field.first, field.second}; });
    done({.status = status, .error = error, .body = body, .fields = views});
  }

  int status;
  std::string error;
  std::string body;
  std::vector<std::pair<std::string, std::string>> fields;
};

}  // namespace touchline::player
