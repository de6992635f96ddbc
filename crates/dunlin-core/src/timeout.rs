//! The future of `Environment::run_with_timeout`. An `async fn` would store its argument twice, so nested timeouts
//! would multiply the bytes that each request allocates and copies.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};

use crate::{Environment, MonotonicTime};

/// It starts when the future is first pending, so a future that is ready at once costs no timer.
pub(crate) enum Timer {
    After(Duration),
    At(MonotonicTime),
    Running(BoxFuture<'static, ()>),
}

impl Timer {
    fn poll_expiry(&mut self, environment: &Environment, context: &mut Context<'_>) -> Poll<()> {
        loop {
            *self = Self::Running(match self {
                Self::After(timeout) => environment.sleep(*timeout),
                Self::At(deadline) => environment.sleep_until(*deadline),
                Self::Running(sleep) => return sleep.poll_unpin(context),
            });
        }
    }
}

pin_project_lite::pin_project! {
    #[must_use = "a future does nothing until it is polled"]
    pub struct Timeout<'a, F> {
        environment: &'a Environment,
        timer: Timer,
        #[pin]
        future: Option<F>,
    }
}

impl<'a, F> Timeout<'a, F> {
    pub(crate) fn new(environment: &'a Environment, timer: Timer, future: F) -> Self {
        Self { environment, timer, future: Some(future) }
    }
}

impl<F: Future> Future for Timeout<'_, F> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        let output = match this.future.as_mut().as_pin_mut().map(|future| future.poll(context)) {
            Some(Poll::Ready(output)) => Some(output),
            _ => {
                ready!(this.timer.poll_expiry(this.environment, context));
                None
            }
        };
        this.future.set(None);
        Poll::Ready(output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nested_timeouts_store_the_future_once_and_the_shorter_one_ends_it() {
        let (environment, second) = (Environment::create_seeded(1), Duration::from_secs(1));
        let (start_time, state) = (environment.get_monotonic_time(), [0_u8; 1_000]);
        let future = environment.sleep(3 * second).map(move |()| state);
        let nested =
            environment.run_until(start_time + 2 * second, environment.run_with_timeout(second, future));
        assert!(size_of_val(&nested) < 1_200);
        assert_eq!((nested.await, environment.get_monotonic_time() - start_time), (Some(None), second));
    }
}
