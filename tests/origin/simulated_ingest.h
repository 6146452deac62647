// An encoder that uploads a ladder of 16 tracks to simulated origins, as `touchline ingest` does.
#pragma once

#include <deque>

#include "media/box_writer.h"
#include "media/multiplex.h"
#include "media/segment_template.h"
#include "origin/encoder/identity.h"
#include "origin/ingest/routes/part_sink.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "support/multiplex.h"
#include "three_origins.h"

namespace touchline::origin {

class simulated_ingest {
 public:
  static constexpr int tracks = 16;
  static constexpr int rungs = 4;
  static constexpr int parts = testing::chunked_output::parts;
  static constexpr millis part_ms = segment_period_ms / parts;

  struct options {
    node_id home = 0;  // the origin in its own region
    bool in_parts = false;
    bool starts_file_by_file = false;
    millis source_began_ms = 0;
  };

  /// It joins the source at the next segment.
  simulated_ingest(three_origins& rig, options given)
      : rig_(rig),
        options_(given),
        folder_(encoder::new_id(rig.feed(given.home).match("final")->video(), "ingest") + "/"),
        first_(static_cast<int>((rig.wall_ms() - given.source_began_ms + segment_period_ms - 1) /
                                segment_period_ms)),
        preferred_(given.home) {}

  /// What each part's bytes say of themselves, in a box of type `free`.
  static std::string name_of(int track, int part_of_source) {
    return fmt::format("{}:{} ", track, part_of_source);
  }
  static std::string names_in(std::string_view segment) {
    std::string names;
    while (const auto box = media::take_box(segment)) {
      names += box->type == "free" ? box->content : "";
    }
    return names;
  }

  [[nodiscard]] node_id home() const { return options_.home; }
  [[nodiscard]] bool stands_by() const { return stands_by_; }

  [[nodiscard]] std::size_t backlog() const { return queue_.size(); }

  /// For each few milliseconds in which it runs.
  void tick(const std::set<node_id>& reachable) {
    while (rig_.wall_ms() >= made_ms() + part_ms) {
      make_part();
    }
    while (!queue_.empty() &&
           std::ranges::all_of(queue_.front(), [](auto& each) { return each->answered; })) {
      queue_.pop_front();
    }
    for (const node_id first = preferred_; const auto& each : queue_.empty() ? group() : queue_.front()) {
      std::erase_if(each->attempts, [&](const auto& one) { return !reachable.contains(one.first); });
      if (!each->answered) {
        send(each, first, reachable);
      }
    }
  }

  void hang_up() {
    for (const auto& each : queue_.empty() ? group() : queue_.front()) {
      hang_up(*each);
    }
  }

 private:
  /// After this much silence, a file goes to the next origin as well.
  static constexpr millis patience_ms = 500;

  struct attempt {
    std::shared_ptr<http::body_sink> sink;  // if it is in parts
    std::size_t sent = 0;
  };
  struct file {
    std::function<submission(const publish_queue&, const segment_label&)> whole;  // null if it is in parts
    segment_label label;
    std::vector<std::string> chunks;
    std::map<node_id, attempt> attempts;
    std::vector<node_id> order;  // in which origins are asked, from the next
    millis finished_ms = 0;      // when its newest bytes were made
    millis moved_ms = 0;
    bool answered = false;
  };
  using group = std::vector<std::shared_ptr<file>>;

  /// One that stands by has a key frame in every part.
  static const testing::chunked_output& video(bool standing_by) {
    const auto encode = [](int frames_a_key) {
      std::string maps;
      for (int track = 0; track < tracks; ++track) {
        maps += track < rungs ? fmt::format(" -map 0 -s:v:{} {}x36", track, 128 - (16 * track)) : " -map 1";
      }
      return testing::encode_multiplex(
          fmt::format("-f lavfi -i testsrc=size=128x36:rate=5:d=70 -f lavfi -i sine=r=16000:d=70{} -g {} "
                      "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -c:a aac -aac_coder fast -b:a 8k",
                      maps, frames_a_key));
    };
    static const std::array videos{encode(10), encode(2)};
    return videos.at(standing_by ? 1 : 0);
  }

  [[nodiscard]] std::string part_of(int track, int part) const {
    const std::string& chunk = video(keys_in_parts_).chunks.at(part);
    std::string bytes;
    media::append_box(bytes, "free", [&] { bytes += name_of(track, (first_ * parts) + part); });
    return bytes + (options_.in_parts ? chunk : media::separate_track(chunk, track + 1));
  }

  [[nodiscard]] segment_label label_of(int track, int index) const {
    return {.path = fmt::format("{}t{}_{}.m4s", folder_, track, index),
            .captured_ms = options_.source_began_ms + ((first_ + index) * segment_period_ms),
            .init_name = fmt::format("t{}_init.mp4", track),
            .in_order = true,
            .source_frame = std::to_string(first_ + index)};
  }

  /// When the newest part was due.
  [[nodiscard]] millis made_ms() const {
    return options_.source_began_ms + (((first_ * parts) + made_) * part_ms);
  }

  void add_for_each_track(bool together, const std::function<file(int track)>& make) {
    for (int track = 0; track < (options_.in_parts ? 1 : tracks); ++track) {
      (together && track > 0 ? queue_.back() : queue_.emplace_back())
          .push_back(std::make_shared<file>(make(track)));
      queue_.back().back()->finished_ms = made_ms();
    }
  }

  void add_inits() {
    add_for_each_track(!options_.starts_file_by_file, [this](int track) {
      const std::string& all = video(false).init;
      return file{[label = init_label{folder_ + label_of(track, 0).init_name, options_.in_parts},
                   bytes = options_.in_parts ? all : media::split_init(all).at(track).bytes](
                      const publish_queue& at, auto&) { return upload_init(at, "final", label, bytes); }};
    });
  }

  void add_playlists() {
    const auto playlist = [this](const std::string& name, const media::hls_playlist& content) {
      return file{[path = folder_ + name, content](const publish_queue& at, auto&) {
        return upload_playlist(at, "final", path, content);
      }};
    };
    std::string master;
    add_for_each_track(!options_.starts_file_by_file, [&](int track) {
      master += track < rungs
                    ? fmt::format("#EXT-X-STREAM-INF:BANDWIDTH=1\nt{}.m3u8\n", track)
                    : fmt::format("#EXT-X-MEDIA:LANGUAGE=\"qa{:c}\",URI=\"t{}.m3u8\"\n", 'a' + track, track);
      return playlist(fmt::format("t{}.m3u8", track), {.init_uri = label_of(track, 0).init_name,
                                                       .segment_uris = {fmt::format("t{}_0.m4s", track)}});
    });
    queue_.push_back({std::make_shared<file>(playlist("master.m3u8", media::read_playlist(master)))});
  }

  void add_whole_segment(int index) {
    add_for_each_track(index > 0 || !options_.starts_file_by_file, [&](int track) {
      std::string bytes;
      for (int part = 0; part < parts; ++part) {
        bytes += part_of(track, (index * parts) + part);
      }
      return file{[=](const publish_queue& at, const segment_label& label) {
                    return upload_segment(at, "final", label, bytes);
                  },
                  label_of(track, index)};
    });
    if (index == 0) {
      add_playlists();
    }
  }

  void make_part() {
    const int part = made_++;
    if (part == (options_.in_parts ? 0 : parts - 1)) {
      add_inits();
    }
    if (options_.in_parts && part % parts == 0) {
      keys_in_parts_ = stands_by_;
      add_for_each_track(true, [&](int track) { return file{.label = label_of(track, part / parts)}; });
    }
    if (options_.in_parts && !queue_.empty()) {
      queue_.back().front()->chunks.push_back(part_of(0, part));
      queue_.back().front()->finished_ms = made_ms();
    } else if (!options_.in_parts && made_ % parts == 0) {
      add_whole_segment(part / parts);
    }
  }

  void send(const std::shared_ptr<file>& each, node_id first, const std::set<node_id>& reachable) {
    const bool has_lost_origin = !each->whole && each->attempts.empty();
    if (each->order.empty() || has_lost_origin || rig_.wall_ms() - each->moved_ms >= patience_ms) {
      if (each->order.empty()) {
        each->order = {home(), static_cast<node_id>((home() + 1) % 3),
                       static_cast<node_id>((home() + 2) % 3)};
        std::ranges::stable_partition(each->order, [first](node_id id) { return id == first; });
      }
      const node_id to = each->order.front();
      std::ranges::rotate(each->order, each->order.begin() + 1);
      each->moved_ms = rig_.wall_ms();
      if (reachable.contains(to) && !each->attempts.contains(to)) {
        ask(each, to);
      }
    }
    for (node_id to = 0; to < 3; ++to) {
      while (each->attempts.contains(to) && each->attempts[to].sent < each->chunks.size()) {
        const attempt now{each->attempts[to].sink, ++each->attempts[to].sent};
        each->moved_ms = rig_.wall_ms();
        now.sink->on_data(each->chunks[now.sent - 1]);
        if (now.sent == parts) {
          now.sink->on_end();
        }
      }
    }
  }

  void ask(const std::shared_ptr<file>& each, node_id to) {
    publish_queue& at = rig_.at(to);
    const auto on_answer = [this, to, weak = std::weak_ptr(each)](const publish_result& result) {
      if (const auto asked = weak.lock(); asked && asked->attempts.erase(to) > 0 && result.status < 500) {
        EXPECT_TRUE(result.status < 300 || result.status == 409) << result.text;
        asked->answered = true;
        hang_up(*asked);
        if (asked->label.init_name == "t0_init.mp4") {
          preferred_ = to;
          stands_by_ = result.parts_kept == 0 ? result.status == 409 : stands_by_;
        }
      }
    };
    attempt& made = each->attempts[to];
    each->label.age_ms = each->whole || each->chunks.size() == parts ? rig_.wall_ms() - each->finished_ms : 0;
    if (each->whole) {
      at.submit(each->whole(at, each->label), on_answer);
      return;
    }
    made.sink =
        make_part_sink(at, parts,
                       {[&at, label = each->label](const arrived_parts& arrived) {
                          return upload_part(at, "final", label, arrived);
                        },
                        [&at, label = each->label](std::string_view body, const arrived_parts& arrived) {
                          return upload_segment(at, "final", label, std::string(body), arrived);
                        }},
                       {.began_ms = rig_.world[to].now_ms()}, on_answer);
  }

  static void hang_up(file& each) {
    for (const auto& [to, open] : std::exchange(each.attempts, {})) {
      if (open.sink && open.sent < parts) {
        open.sink->on_abort();
      }
    }
  }

  three_origins& rig_;
  options options_;
  std::string folder_;
  int first_;     // the segment of the source at which it began
  int made_ = 0;  // parts
  node_id preferred_;
  bool stands_by_ = false;
  bool keys_in_parts_ = false;
  std::deque<group> queue_;  // each group goes together, once the one before is answered
};

}  // namespace touchline::origin
