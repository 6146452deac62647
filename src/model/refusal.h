// Why a request may not be carried out, as an HTTP status and a message.
#pragma once

#include <string>

namespace touchline {

struct refusal {
  int status = 0;  // 0 if it may
  std::string text;

  explicit operator bool() const { return status != 0; }
};

}  // namespace touchline
