// Where an origin gets content keys: it makes them, or asks the match's key service. They leave here wrapped.
// Only the creation of a match waits for the service. After that, keys are fetched in the background, a
// period ahead.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/config/secrets.h"
#include "model/match.pb.h"
#include "model/types.h"
#include "origin/keys/key_service.h"
#include "origin/offload.h"
#include "util/scheduler.h"

namespace touchline::origin {

struct fetched_key {
  std::optional<model::content_key> key;
  std::string failure;  // a sentence, if there is no key
};

class key_supplier {
 public:
  key_supplier(const util::scheduler& clock, const cluster::keys& secrets, offload network,
               key_service_call service);

  /// Asks the match's key service for a key that is first needed at about that segment.
  void fetch(const model::match_info& match, segment_number segment, std::function<void(fetched_key)> done);
  /// A key to follow `current`, if one can be had without waiting. Otherwise one may be ready at a later
  /// call.
  std::optional<model::content_key> offer(const model::match_info& match, const model::content_key& current,
                                          segment_number segment);
  /// Not if its wrapping key has been retired by force, or is another cluster's.
  [[nodiscard]] bool can_unwrap(const model::content_key& key) const;

 private:
  /// The latest fetch for a match. Its key is offered only after the key that was current then, so none is
  /// used twice.
  struct attempt {
    std::string after_id;
    std::optional<model::content_key> key;
    std::optional<millis> ended_ms;
  };

  std::optional<model::content_key> offer_fetched(const model::match_info& match, const std::string& after_id,
                                                  segment_number segment);

  const util::scheduler& clock_;
  const cluster::keys& secrets_;
  offload network_;
  key_service_call service_;
  std::map<match_id, attempt> attempts_;
};

}  // namespace touchline::origin
