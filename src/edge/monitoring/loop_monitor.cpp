#include "edge/monitoring/loop_monitor.h"

#include "edge/viewer_loop.h"

namespace touchline::edge {

/// The viewer loops only pass the pointer back.
struct loop_monitor::playback_request {
  http::response_handle reply;
  std::size_t awaited = 0;
  util::json known = util::json::object();
};

void loop_monitor::add(util::address<viewer_loop> loop) {
  loops_.push_back(std::move(loop));
  latest_.emplace_back();
  awaited_.push_back(false);
}

void loop_monitor::refresh(const std::function<void()>& done) {
  stuck_ = std::ranges::count(awaited_, true) > 0;
  for (std::size_t index = 0; index < loops_.size(); ++index) {
    if (!awaited_[index]) {
      awaited_[index] = true;
      loops_[index].post([index, back = self_.address()](const viewer_loop& loop) {
        back.post([index, figures = loop.figures()](loop_monitor& own) mutable {
          own.take(index, std::move(figures));
        });
      });
    }
  }
  on_refreshed_ = stuck_ ? nullptr : done;
  if (stuck_) {
    sum_ = add_up(latest_);
    done();
  }
}

void loop_monitor::take(std::size_t index, loop_figures figures) {
  latest_[index] = std::move(figures);
  awaited_[index] = false;
  if (std::ranges::count(awaited_, true) == 0) {
    stuck_ = false;
    sum_ = add_up(latest_);
    if (const std::function<void()> done = std::exchange(on_refreshed_, nullptr)) {
      done();
    }
  }
}

void loop_monitor::serve_playback(const std::vector<std::string>& sessions,
                                  const http::response_handle& reply) {
  if (stuck_) {
    reply.problem(503, admin::stuck_loop_problem);
    return;
  }
  const auto asked = std::make_shared<playback_request>(reply, loops_.size());
  for (const util::address<viewer_loop>& each : loops_) {
    each.post([sessions, asked, back = self_.address()](const viewer_loop& loop) {
      back.post([asked, part = loop.playback_of(sessions)](loop_monitor& /*own*/) {
        // A session that was served off its own loop for a while is known to two. The longer account stands.
        for (const auto& [session, account] : part.items()) {
          if (!asked->known.contains(session) || asked->known[session]["segments"] < account["segments"]) {
            asked->known[session] = account;
          }
        }
        if (--asked->awaited == 0) {
          asked->reply.json(200, util::dump(asked->known), http::no_store);
        }
      });
    });
  }
}

}  // namespace touchline::edge
