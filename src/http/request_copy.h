// A request that owns its text, so it can outlast its handler's call.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "http/messages.h"

namespace touchline::http {

class request_copy {
 public:
  explicit request_copy(const request& from) : copy_(from) {
    for (const http_field& field : from.fields) {
      fields_.push_back({keep(field.name), keep(field.value)});
    }
    copy_.path = keep(from.path);
    copy_.query = keep(from.query);
    copy_.body = keep(from.body);
    copy_.fields = fields_;
  }
  request_copy(const request_copy&) = delete;
  request_copy& operator=(const request_copy&) = delete;

  [[nodiscard]] const request& get() const { return copy_; }

 private:
  std::string_view keep(std::string_view text) { return texts_.emplace_back(text); }

  std::deque<std::string> texts_;
  std::vector<http_field> fields_;
  request copy_;
};

}  // namespace touchline::http
