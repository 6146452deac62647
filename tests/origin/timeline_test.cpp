// Encoders come and go at three simulated origins. What an edge makes of their segments must be one stream.
#include "model/timeline.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "manifest/targets.h"
#include "media/init_format.h"
#include "media/multiplex.h"
#include "media/retiming.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "model/tracks.h"
#include "origin/ingest/routes/part_sink.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "render/source_reader.h"
#include "support/fake_rendering.h"
#include "support/multiplex.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

using testing::hls_output;

/// With noise, so that no two samples are the same.
constexpr const char* picture = "-f lavfi -i testsrc=size=64x36:rate=25:d=30,noise=alls=20:allf=t";
constexpr const char* sound = "-f lavfi -i anoisesrc=r=48000:d=30:seed=1";
constexpr const char* codecs = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -c:a aac -aac_coder fast";
constexpr double half_a_frame_ms = 512 / 48.0;
constexpr int parts_planned = testing::chunked_output::parts;

hls_output encode(const std::string& inputs) {
  return testing::encode_hls(inputs + " " + codecs);
}

enum class layout : std::uint8_t { one_file, separate_files, multiplex, late_picture, late_sound };

/// One entry for each file that an encoder writes.
const std::vector<hls_output>& files_of(layout kind) {
  static const auto multiplex = [] {
    const auto chunked = testing::encode_multiplex(
        fmt::format("{} {} -map 0 -map 0 -map 1 -s:v:1 32x18 {} -use_editlist 0", picture, sound, codecs));
    hls_output whole{chunked.init};
    while (whole.segments.size() < chunked.chunks.size() / parts_planned) {
      whole.segments.push_back(chunked.segment(whole.segments.size()));
    }
    return whole;
  };
  static const std::map<layout, std::vector<hls_output>> files{
      {layout::one_file, {encode(fmt::format("{} {}", picture, sound))}},
      {layout::separate_files, {encode(picture), encode(fmt::format("{} -s 32x18", picture)), encode(sound)}},
      {layout::late_picture,
       {encode(fmt::format("-itsoffset 1.2 {} -vsync passthrough", picture)), encode(sound)}},
      {layout::late_sound, {encode(picture), encode(fmt::format("-itsoffset 0.7 {}", sound))}},
      {layout::multiplex, {multiplex()}}};
  return files.at(kind);
}

/// As another start of the encoder would write it.
std::string dated(std::string init, int date) {
  init.at(init.find("mvhd") + 11) = static_cast<char>(date);
  return init;
}

/// One stream of one segment, as a player finds it.
struct played_stream {
  media::stream_format format;
  media::segment_timing timing;
  std::string last_sample;

  [[nodiscard]] double ms(std::uint64_t ticks) const {
    return static_cast<double>(ticks) * 1000 / format.timescale;
  }
  [[nodiscard]] double end_ms() const { return ms(timing.decode_time + timing.duration + format.edit); }
};

std::vector<played_stream> streams_of(const std::string& init, const std::string& segment) {
  std::vector<played_stream> streams;
  for (const media::stream_format& format : media::read_format(init).streams) {
    const auto timing =
        media::read_segment(segment, {.track_id = format.track_id, .timescale = format.timescale});
    streams.push_back(
        {format, timing.value(), std::string(media::samples_of(segment, format.track_id).back())});
  }
  return streams;
}

class Timeline : public ::testing::Test {
 protected:
  Timeline() {
    edge.blobs = [this](std::string_view hash) { return share(rig.read(0, hash)); };
  }

  void remember(const hls_output& file, int index) {
    for (const played_stream& stream : streams_of(file.init, file.segments.at(index))) {
      source_ends_ms[stream.last_sample] = stream.end_ms();
    }
  }

  void put(const hls_output& file, int first, int last) {
    ASSERT_LT(rig.overwrite(0, [&] { return put_init(rig.at(0), "final", file.init); }).status, 300);
    for (int index = first; index <= last; ++index) {
      remember(file, index);
      ASSERT_EQ(rig.put(0, next(), own_time_ms += 2000, file.segments.at(index)).status, 201);
    }
  }

  /// A new encoder, in real time. Of a multiplex's last segment it sends only `last_parts`.
  void upload(layout kind, int first, int last, int last_parts = parts_planned) {
    const std::vector<hls_output>& files = files_of(kind);
    const std::string folder = fmt::format("{}/", ++encoders);
    std::string master;
    for (std::size_t track = 0; track < files.size(); ++track) {
      rig.ask(0, upload_init(rig.at(0), "final",
                             {fmt::format("{}{}.mp4", folder, track), kind == layout::multiplex},
                             dated(files[track].init, encoders)));
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH=1\n{}.m3u8\n", track);
    }
    for (int index = first; index <= last; ++index) {
      rig.world.run_for(kind == layout::multiplex ? 0 : 2000);
      for (std::size_t track = 0; track < files.size(); ++track) {
        const std::string name = fmt::format("{}_{}.m4s", track, index);
        const segment_label label{
            .path = folder + name, .init_name = fmt::format("{}.mp4", track), .in_order = true};
        remember(files[track], index);
        if (kind == layout::multiplex) {
          stream(label, files[track], index, index == last ? last_parts : parts_planned);
          continue;
        }
        if (is_lost(track, index)) {
          continue;
        }
        rig.send(0, upload_segment(rig.at(0), "final", label, files[track].segments.at(index)));
        rig.send(0, upload_playlist(rig.at(0), "final", fmt::format("{}{}.m3u8", folder, track),
                                    {.init_uri = label.init_name, .segment_uris = {name}}));
      }
      rig.send(0, upload_playlist(rig.at(0), "final", folder + "master.m3u8", media::read_playlist(master)));
    }
    rig.world.run_for(6000);
    note_seals();
  }

  void stream(const segment_label& label, const hls_output& file, int index, int parts) {
    const auto sink = make_part_sink(
        rig.at(0), parts_planned,
        {[=, this](const arrived_parts& arrived) { return upload_part(rig.at(0), "final", label, arrived); },
         [=, this](std::string_view body, const arrived_parts& arrived) {
           return upload_segment(rig.at(0), "final", label, std::string(body), arrived);
         }},
        {.began_ms = rig.world[0].now_ms()}, [](const publish_result&) {});
    const std::vector<std::string_view> all = media::split_parts(file.segments.at(index), parts_planned);
    for (const std::string_view part : all | std::views::take(parts)) {
      remember({file.init, {std::string(part)}}, 0);
      sink->on_data(part);
      if (part.data() == all.back().data()) {
        sink->on_end();
      }
      rig.world.run_for(2000 / parts_planned);
      if (head().has_open()) {
        opened.try_emplace(next(), head().open());
      }
    }
    sink->on_abort();
  }

  const video_head& head() { return rig.feed(0).match("final")->video(); }
  segment_number next() { return head().next(); }
  const model::seal& sealed(segment_number number) { return match.seals.at(number)->sealed; }
  void note_seals() {
    while (match.next() < next()) {
      match.seals.push_back(std::make_shared<feed::held_seal>(feed::held_seal{rig.seal(0, match.next())}));
    }
  }
  std::string served(segment_number number, track_id track, int part = 0) {
    render::source_key key{.sequence = number, .track = track};
    key.part = static_cast<decltype(key.part)>(part);
    std::string bytes;
    render::read_source(rig.world[0], edge, match, key,
                        [&bytes](const shared_bytes& found) { bytes = *found; });
    return bytes;
  }
  std::vector<played_stream> played(segment_number number, track_id track) {
    return streams_of(rig.read(0, model::init_hash(sealed(number), track)), served(number, track));
  }

  void expect_to_carry_on(segment_number number, track_id track) {
    const auto [before, now] = std::pair(played(number - 1, track), played(number, track));
    EXPECT_EQ(model::init_hash(sealed(number), track), model::init_hash(sealed(0), track));
    for (std::size_t index = 0; index < now.size(); ++index) {
      EXPECT_EQ(now[index].timing.decode_time,
                before.at(index).timing.decode_time + before[index].timing.duration);
    }
  }

  /// Every stream has been moved as far as the picture has.
  void expect_in_step(segment_number number, track_id track) {
    const auto moved_ms = [this](const played_stream& each) {
      return each.end_ms() - source_ends_ms.at(each.last_sample);
    };
    for (const played_stream& stream : played(number, track)) {
      EXPECT_NEAR(moved_ms(stream), moved_ms(played(number, 0).front()),
                  stream.format.sound ? half_a_frame_ms + 0.1 : 0.1);
    }
  }

  /// Playlists and `emsg` boxes are made from these figures.
  void expect_true_seal(segment_number number, track_id track) {
    const model::seal own = model::seal_of_track(sealed(number), track);
    const played_stream stream = played(number, track).front();
    const played_stream first = played(number, 0).front();
    EXPECT_EQ(model::presentation_time(own), stream.timing.presentation_time);
    EXPECT_NEAR(own.duration_ms(), stream.ms(stream.timing.duration), 1.5);
    EXPECT_NEAR(track == 0 ? 0 : sealed(number).tracks(track).media().offset_ms(),
                stream.ms(stream.timing.decode_time) - first.ms(first.timing.decode_time), 1.5);
    std::string joined;
    for (int index = 0; index < own.parts_size(); ++index) {
      const std::string part = served(number, track, index + 1);
      joined += part;
      EXPECT_NEAR(model::duration_us(own.parts(index), model::id_in_multiplex(sealed(number), track)),
                  1000 * stream.ms(media::read_fragments(part).tracks.at(0).duration), 2);
    }
    EXPECT_TRUE(own.parts().empty() || joined == served(number, track));
    EXPECT_TRUE(manifest::parts_fit_target(sealed(number)));
    if (opened.contains(number)) {
      EXPECT_EQ(model::presentation_time(model::seal_of_track(opened[number], track)),
                stream.timing.presentation_time);
      EXPECT_EQ(model::init_hash(opened[number], track), own.init_hash());
    }
  }

  void expect_one_timeline(std::uint32_t source_discontinuities) {
    note_seals();
    EXPECT_EQ(match.newest_seal().source_discontinuities(), source_discontinuities);
    EXPECT_EQ(model::discontinuities(match.newest_seal()), 0U);
    const auto date_ms = [this](segment_number number) {
      return sealed(number).time_ms() + sealed(number).date_offset_ms();
    };
    for (segment_number number = 1; number < next(); ++number) {
      EXPECT_EQ(date_ms(number), date_ms(number - 1) + sealed(number - 1).duration_ms());
      for (track_id track = 0; model::has_track(sealed(number), track) && !HasFailure(); ++track) {
        SCOPED_TRACE(fmt::format("segment {} of track {}", number, track));
        expect_to_carry_on(number, track);
        expect_in_step(number, track);
        expect_true_seal(number, track);
      }
    }
  }

  void expect_to_decode(track_id track) {
    std::string file = rig.read(0, model::init_hash(sealed(0), track));
    for (segment_number number = 0; number < next(); ++number) {
      file += served(number, track);
    }
    const testing::scratch_folder folder;
    util::write_file(folder.path() / "all.mp4", file);
    EXPECT_NO_THROW(testing::ffmpeg(fmt::format("-xerror -i {}/all.mp4 -f null -", folder.path().string())));
  }

  three_origins rig;
  testing::fake_feed edge{rig.world[0]};
  feed::match match;
  std::map<segment_number, model::seal> opened;
  std::map<std::string, double> source_ends_ms;  // by the sample that ends there
  millis own_time_ms = rig.wall_ms() - 600'000;
  int encoders = 0;
  std::function<bool(std::size_t track, int index)> is_lost = [](std::size_t, int) { return false; };
};

TEST_F(Timeline, ThatCountsFrom1970At10MHzIsMovedToWherePlayersCanCount) {
  hls_output file =
      encode(fmt::format("{} {} -t 10 -hls_segment_options video_track_timescale=10000000", picture, sound));
  std::vector<model::retiming> from_1970;
  for (const media::stream_format& stream : media::read_format(file.init).streams) {
    from_1970.emplace_back().set_track_id(stream.track_id);
    from_1970.back().set_shift(std::int64_t{1'800'000'000} * stream.timescale);
  }
  for (std::string& segment : file.segments) {
    segment = media::retime(segment, from_1970, 10'000'000);
  }
  put(file, 0, 3);
  expect_one_timeline(0);
  EXPECT_LT(played(3, 0).front().timing.decode_time, std::uint64_t{1} << 52);
  expect_to_decode(0);
}

TEST_F(Timeline, HasPicturesOfAnUnknownCodecAlthoughTheyLookLikeSound) {
  const hls_output file = testing::encode_hls(fmt::format("{} -t 8 -c:v mpeg4 -g 1", picture));
  rig.ask(0, upload_init(rig.at(0), "final", {"init.mp4"}, file.init));
  for (std::size_t index = 0; index < 3; ++index) {
    const segment_label label{
        .path = fmt::format("{}.m4s", index), .init_name = "init.mp4", .in_order = true};
    rig.ask(0, upload_segment(rig.at(0), "final", label, file.segments.at(index)));
    rig.world.run_for(2000);
  }
  rig.world.run_for(6000);
  EXPECT_EQ(next(), 3U);
}

class Restarts : public Timeline, public ::testing::WithParamInterface<std::tuple<layout, unsigned>> {};

TEST_P(Restarts, LeaveEveryTrackUnbrokenAndInStep) {
  constexpr std::uint32_t restarts = 25;
  const auto [kind, seed] = GetParam();
  std::mt19937 random(seed);
  for (std::uint32_t start = 0; start <= restarts; ++start) {
    const auto first = static_cast<int>(random() % 10);
    const auto last = first + 2 + static_cast<int>(random() % 2);
    upload(kind, first, last, 1 + static_cast<int>(random() % parts_planned));
  }
  ASSERT_EQ(sealed(0).tracks_size(), kind == layout::one_file ? 0 : 3);
  EXPECT_EQ(opened.empty(), kind != layout::multiplex);
  expect_one_timeline(restarts);
  expect_to_decode(kind == layout::one_file ? 0 : 2);
}

INSTANTIATE_TEST_SUITE_P(, Restarts,
                         ::testing::Combine(::testing::Values(layout::one_file, layout::separate_files,
                                                              layout::multiplex),
                                            ::testing::Range(0U, 3U)));

TEST_F(Timeline, VideoThatNeverBreaksIsServedAsItWasPublished) {
  upload(layout::separate_files, 2, 5);
  for (track_id track = 0; track < 3; ++track) {
    EXPECT_TRUE(served(3, track) == files_of(layout::separate_files).at(track).segments.at(5));
  }
}

TEST_F(Timeline, SoundThatIsCutFarFromItsPictureIsStillJoined) {
  for (const layout kind : {layout::late_sound, layout::late_picture, layout::late_sound}) {
    upload(kind, 0, 3);
    expect_in_step(next() - 1, 1);
  }
  for (segment_number number = 1; number < next(); ++number) {
    SCOPED_TRACE(number);
    expect_to_carry_on(number, 0);
    expect_to_carry_on(number, 1);
    expect_true_seal(number, 1);
  }
  EXPECT_LT(model::retimings(sealed(4), 1).at(0).lead(), -48'000);
  EXPECT_GT(model::retimings(sealed(8), 1).at(0).lead(), 24'000);
}

TEST_F(Timeline, ATrackThatIsFilledInAtABridgeOrAfterItIsMovedToo) {
  is_lost = [](std::size_t track, int index) { return track != 0 && (index == 2 || index == 9); };
  upload(layout::separate_files, 6, 9);
  upload(layout::separate_files, 0, 5);
  ASSERT_EQ(next(), 10U);
  for (const segment_number number : {3, 6}) {
    EXPECT_TRUE(sealed(number).tracks(1).substituted() && sealed(number).tracks(2).substituted());
  }
  for (segment_number number = 1; number < next(); ++number) {
    for (const track_id track : {1, 2}) {
      const played_stream now = played(number, track).front();
      const media::segment_timing before = played(number - 1, track).front().timing;
      // Silence ends at the frame nearest to the picture's end, and the encoder cuts up to a frame after
      // that.
      EXPECT_NEAR(now.ms(now.timing.decode_time), now.ms(before.decode_time + before.duration),
                  3 * half_a_frame_ms)
          << number;
    }
  }
  expect_in_step(9, 2);
  EXPECT_EQ(model::init_hash(sealed(9), 1), model::init_hash(sealed(0), 1));
  EXPECT_EQ(model::discontinuities(sealed(9)), 0U);
}

TEST_F(Timeline, NumberedSegmentsMayJumpEitherWay) {
  const hls_output& file = files_of(layout::one_file).front();
  for (const int first : {3, 9, 0, 1}) {
    put(file, first, first + 1);
    own_time_ms += 7000;
  }
  expect_one_timeline(3);
}

TEST_F(Timeline, AnotherEditListOrBitRateIsNoChangeOfFormat) {
  const hls_output other = encode(fmt::format("{} -itsoffset 0.15 {} -b:a 32k", picture, sound));
  const hls_output& file = files_of(layout::one_file).front();
  ASSERT_NE(media::read_format(other.init).streams.at(1).edit,
            media::read_format(file.init).streams.at(1).edit);
  put(file, 0, 1);
  put(other, 2, 3);
  put(file, 6, 7);
  expect_one_timeline(2);
}

TEST_F(Timeline, AnotherFormatIsADiscontinuityAndTimeGoesOnThroughIt) {
  put(files_of(layout::one_file).front(), 4, 5);
  const hls_output other = encode(fmt::format("{} {} -s 128x72 -r 30 -ar 44100", picture, sound));
  own_time_ms += 7000;
  put(other, 0, 1);
  note_seals();
  EXPECT_EQ(model::discontinuities(sealed(1)), 0U);
  EXPECT_EQ(model::discontinuities(sealed(2)), 1U);
  EXPECT_EQ(sealed(2).init_hash(), util::sha256(other.init));
  EXPECT_EQ(sealed(2).date_offset_ms(), 0);
  const played_stream first = played(2, 0).front();
  EXPECT_EQ(first.ms(first.timing.decode_time), 12'000);
}

/// Such an origin keeps none of the fields that it does not know.
TEST_F(Timeline, AfterASealOfAnEarlierReleaseAJumpIsMarkedOnceAndLaterOnesAreBridged) {
  const hls_output& file = files_of(layout::one_file).front();
  put(file, 4, 5);
  video_head earlier = head();
  earlier.mutable_previous()->clear_timeline();
  rig.etcd(1).run({.puts = {{key_of(record::video_head, earlier.info().id()), earlier.SerializeAsString()}}},
                  [](const auto&) {});
  rig.world.run_until([this] { return head().previous().timeline().empty(); }, 5000);
  put(file, 0, 1);
  put(file, 8, 9);
  note_seals();
  EXPECT_EQ(model::discontinuities(sealed(2)), 1U);
  EXPECT_TRUE(served(2, 0) == file.segments.at(0));
  EXPECT_EQ(model::discontinuities(sealed(5)), 1U);
  expect_to_carry_on(4, 0);
}

TEST_F(Timeline, AnEdgeOfAnEarlierReleaseFindsTheBasesOwnTimesBehindADiscontinuity) {
  const hls_output& file = files_of(layout::one_file).front();
  put(file, 4, 5);
  put(file, 1, 1);
  const model::seal jumped = rig.seal(0, 2);
  EXPECT_EQ(jumped.source_discontinuities(), 1U);
  EXPECT_EQ(jumped.base_hash(), util::sha256(file.segments.at(1)));
  EXPECT_EQ(jumped.media_time(), streams_of(file.init, file.segments.at(1)).front().timing.presentation_time);
}

}  // namespace
}  // namespace touchline::origin
