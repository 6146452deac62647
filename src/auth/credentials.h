// What a viewer holds and cannot forge: the token in its session's URL, receipts, and reserved versions.
// Each is a few fields and a 128-bit MAC under the session key, so any edge can check them with no lookup.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/impression.h"
#include "model/types.h"

namespace touchline::auth {

/// The session that a token names, whoever made the token. It is only good for choosing who is to check it.
std::optional<session_id> session_named_in(std::string_view token);

class credentials {
 public:
  /// The keys are 32 bytes each. The first signs, and any is accepted. The list may change between calls.
  explicit credentials(const std::vector<std::string>& keys) : keys_(keys) {}
  explicit credentials(std::vector<std::string>&&) = delete;

  [[nodiscard]] std::string token_for(const session_claims& session) const;
  [[nodiscard]] std::optional<session_claims> read_token(std::string_view token) const;

  void append_receipt(std::string& out, const session_id& session, const impression& seen) const;
  /// Nothing unless it was made for this session.
  [[nodiscard]] std::optional<impression> read_receipt(const session_id& session,
                                                       std::string_view receipt) const;

  /// Lets a later request write this choice, and no other, under a version that has been reserved for it.
  [[nodiscard]] std::string reservation_for(const session_id& session, combination choice,
                                            std::uint64_t version) const;
  /// The version, if it was reserved for this session and choice.
  [[nodiscard]] std::optional<std::uint64_t> read_reservation(const session_id& session, combination choice,
                                                              std::string_view reservation) const;

 private:
  const std::vector<std::string>& keys_;
};

}  // namespace touchline::auth
