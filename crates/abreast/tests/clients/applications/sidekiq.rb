# Sidekiq's jobs, retries, schedule and statistics. Its server loads this file too.

require "sidekiq"
require "sidekiq/api"
require "timeout"

class Square
  include Sidekiq::Worker

  def perform(number)
    Sidekiq.redis { |redis| redis.hset("squares", number, number * number) }
  end
end

def wait_until
  Timeout.timeout(50) { sleep 0.05 until yield }
end

unless Sidekiq.server?
  server = spawn("sidekiq", "--require", File.expand_path(__FILE__), "--concurrency", "4")
  begin
    wait_until { Sidekiq::ProcessSet.new.size == 1 }
    numbers = (1..100).to_a
    numbers.each { |number| Square.perform_async(number) }
    Square.perform_async("text")
    Square.perform_in(3600, 101)
    Sidekiq::ScheduledSet.new.first.add_to_queue
    squares = (numbers + [101]).to_h { |number| [number.to_s, (number * number).to_s] }
    wait_until { Sidekiq.redis { |redis| redis.hgetall("squares") } == squares }
    wait_until { Sidekiq::Stats.new.retry_size == 1 }
    raise "jobs are left" unless Sidekiq::Queue.new.size.zero?
  ensure
    Process.kill("KILL", server)
  end
end
