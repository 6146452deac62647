// The two things that a viewer holds and cannot forge: the token in its session's URL, and receipts.
// Both are a few fields and a 128-bit MAC under the cluster's key, so any edge can check them with no lookup.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"
#include "sessions/session_store.h"

namespace touchline::auth {

class credentials {
 public:
  /// `key` is 32 bytes.
  explicit credentials(std::string key);

  [[nodiscard]] std::string token_for(const session_claims& session) const;
  [[nodiscard]] std::optional<session_claims> read_token(std::string_view token) const;

  void append_receipt(std::string& out, const session_id& session, const sessions::impression& seen) const;
  /// Nothing unless it was made for this session.
  [[nodiscard]] std::optional<sessions::impression> read_receipt(const session_id& session,
                                                                 std::string_view receipt) const;

 private:
  std::string key_;
};

}  // namespace touchline::auth
