// An edge's requests to third parties: it asks ad servers, and sends beacons. It fetches only from the hosts
// that the operator has allowed, also when it is redirected.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "ads/ad_macros.h"
#include "ads/ad_urls.h"
#include "ads/vast.h"
#include "io/loop.h"
#include "util/scheduler.h"

namespace touchline::ads {

struct web_answer {
  int status = 0;  // 0 if none came in time
  std::string body;
  std::string location;
  std::string content_encoding;
};
using web_callback = std::function<void(const web_answer&)>;
/// One GET. `headers` are whole lines. The callback never runs before it returns.
using web_getter = std::function<void(const std::string& url, const std::string& headers, web_callback)>;

/// Over pooled connections, trusting the system's authorities.
web_getter getter_on(io::loop& loop);

/// On whose behalf a request is made.
struct ad_viewer {
  model::ad_server server;
  macro_values macros;
};

class ad_client {
 public:
  using viewer_ref = std::shared_ptr<const ad_viewer>;
  struct offer {
    std::vector<vast_ad> ads;
    bool may_pass = false;  // a server was busy or silent, so it is worth asking again
  };

  ad_client(util::scheduler& clock, web_getter get)
      : clock_(clock), get_(std::move(get)), retry_timer_(clock) {}

  /// Gives the ads behind any wrappers, each with its wrappers' beacons too. A failure gives none,
  /// and is reported to every wrapper that led to it.
  void ask(const viewer_ref& viewer, std::function<void(offer)> done);
  /// It is tried again after a failure, so it may arrive twice.
  void send_beacon(const viewer_ref& viewer, std::string_view url, const extra_macros& extra = {});
  /// Sends the ad's beacons for the events from `first` up to `end`. It lasts that long.
  void report_play(const viewer_ref& viewer, const decided_ads::ad& ad, std::size_t first, std::size_t end,
                   millis length_ms);
  void report_error(const viewer_ref& viewer, const decided_ads::ad& ad, vast_error why);
  /// For a spare that was not needed, which is no error.
  void report_unused(const viewer_ref& viewer, const decided_ads::ad& ad);

 private:
  struct inquiry {
    viewer_ref viewer;
    int fetches = 0;
    std::size_t inherited_bytes = 0;
    bool may_pass = false;
  };
  struct pending_beacon {
    viewer_ref viewer;
    std::string url;
    int attempts = 0;
    millis due_ms = 0;
  };
  /// Each host has its own places, so that a silent one holds up no other.
  struct tracker {
    std::deque<pending_beacon> waiting;
    int in_flight = 0;
  };
  using ads_callback = std::function<void(std::vector<vast_ad>)>;
  using fetch_callback = std::function<void(const std::string& final_url, const web_answer&)>;

  /// Follows redirects. `done` may run before this returns.
  void fetch(const viewer_ref& viewer, const std::string& url, int redirects, fetch_callback done);
  void read(const std::shared_ptr<inquiry>& asked, const vast_ad& wrapper, int depth, ads_callback done);
  /// The ads and wrappers in the answer that the wrapper accepts, each with the wrapper's beacons and rules.
  std::vector<vast_ad> ads_in(inquiry& asked, const vast_ad& wrapper, const std::string& url,
                              const web_answer& answer);
  void report(const viewer_ref& viewer, const decided_ads::ad& ad, beacon::occasion when, extra_macros extra);
  void unwrap(const std::shared_ptr<inquiry>& asked, std::vector<vast_ad> ads, int depth, ads_callback done);
  void enqueue(pending_beacon beacon);
  void send_beacons(const std::string& host);
  void retry_beacons();
  void on_beacon_answer(pending_beacon sent, int status);

  util::scheduler& clock_;
  web_getter get_;
  std::map<std::string, tracker> trackers_;  // by host
  std::size_t waiting_ = 0;                  // at all of them
  std::deque<pending_beacon> retries_;
  util::timer retry_timer_;
};

}  // namespace touchline::ads
