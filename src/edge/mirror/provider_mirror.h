// A viewer loop's own copy of the identity provider's keys, which only the control loop fetches.
#pragma once

#include <deque>

#include "auth/jwks_cache.h"

namespace touchline::edge {

class provider_mirror final : public auth::provider_keys {
 public:
  /// Make it before any loop runs. There are `loops` of them.
  provider_mirror(util::scheduler& clock, util::mailbox& inbox, auth::jwks_cache& source,
                  std::uint32_t loops);

  bool refresh(std::function<void()> done) override;

 private:
  /// Each loop parses the keys itself, so that loops share no lock or count of references in OpenSSL.
  void adopt(const std::string& document, std::string failure);

  util::address<auth::jwks_cache> source_;
  std::size_t max_waiting_;
  std::deque<std::function<void()>> waiting_;
  util::addressee<provider_mirror> self_;
};

}  // namespace touchline::edge
